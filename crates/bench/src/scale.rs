//! `bench scale`: real workers on one machine, from ten to as many as make a thousand nodes. Each
//! cluster runs the same small jobs, and then loses 12% of its workers and its leader together.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, stream};
use rand::seq::IndexedRandom;
use regrow::local::{Guard, Node, Options, Role};
use regrow_client::{Client, JobError};
use regrow_core::{
    ByteCount, InputSource, InputSpec, JobSpec, Limits, Mapping, Naming, Recipe, RecipeRef,
    StageSpec,
};
use tokio::{task::block_in_place, time::timeout};

use crate::{
    machine::{self, Scratch},
    processes::{self, until},
    report::{Figures, announce},
};

const WORKERS_ON_THE_WAY: [u32; 2] = [10, 100];
const KILLED_SHARE: f64 = 0.12;
const WIDTH: u32 = 100;
const TASKS_PER_JOB: u64 = 3 * WIDTH as u64 + 11;
/// Enough for a task on every worker of the largest cluster.
const JOBS_AT_ONCE: usize = 12;
const PATIENCE: Duration = Duration::from_secs(240);
const IDLE_TIME: Duration = Duration::from_secs(3);

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// How many nodes the largest cluster has, of all roles
    #[arg(long, default_value_t = 1000, value_parser = clap::value_parser!(u32).range(7..=1000))]
    nodes: u32,
    /// How many jobs each cluster runs before the kill, and again across it
    #[arg(long, default_value_t = 60, value_parser = clap::value_parser!(u32).range(1..))]
    jobs: u32,
}

struct Measured {
    figures: Figures,
    leader_cpu_per_task: Duration,
    false_deaths: u64,
    failed_jobs: u64,
}

pub(crate) async fn run(Arguments { nodes, jobs }: Arguments) -> Result<()> {
    regrow::descriptors::raise_limit()?;
    let most = nodes - Options::with_workers(0).nodes() as u32;
    let mut runs = Vec::new();
    for workers in WORKERS_ON_THE_WAY.into_iter().filter(|&workers| workers < most).chain([most]) {
        announce(&format!("{workers} workers"));
        runs.push(Rig::start(workers)?.measure(jobs).await?);
    }
    let cpu = |back: usize| runs[runs.len().saturating_sub(back)].leader_cpu_per_task;
    let failed_jobs = runs.iter().map(|run| run.failed_jobs).sum();
    let false_deaths = runs.iter().map(|run| run.false_deaths).sum();
    let mut end = Figures::default();
    end.add("leader_cpu_per_task_growth", cpu(1).div_duration_f64(cpu(2)));
    end.count("false_deaths", false_deaths);
    end.count("failed_jobs", failed_jobs);
    Figures::print(&runs.into_iter().map(|run| run.figures).collect::<Vec<_>>(), &end);
    ensure!(failed_jobs == 0, "{failed_jobs} jobs failed, or gave a wrong result");
    ensure!(false_deaths == 0, "{false_deaths} live workers were taken for dead");
    Ok(())
}

struct Rig {
    client: Client,
    cluster: Guard,
    _scratch: Scratch,
}

impl Rig {
    fn start(workers: u32) -> Result<Self> {
        let scratch = Scratch::new_in(&std::env::temp_dir())?;
        let options = Options {
            racks: workers.div_ceil(40).max(4),
            memory: ByteCount::mib(32),
            slots: 1,
            ..Options::with_workers(workers)
        };
        let binary = machine::program_beside_this_one("regrow")?;
        let cluster = Guard::up(&binary, &scratch.path().join("cluster"), &options)?;
        let client = cluster.client()?;
        Ok(Self { client, cluster, _scratch: scratch })
    }

    async fn measure(&self, jobs: u32) -> Result<Measured> {
        let mut figures = Figures::default();
        let workers = self.cluster.role(Role::Worker);
        figures.count("nodes", self.cluster.nodes().len() as u64);
        // The first jobs try the recipes, and have each worker set up its sandbox.
        let mut failed_jobs = self.run_jobs("warm-up", jobs.div_ceil(2)).await;

        let leader = self.cluster.leader()?.context("no coordinator leads")?;
        let pid = self.cluster.pid(&leader).context("the leader has exited")?;
        let (start, cpu_before) = (Instant::now(), processes::cpu_time(pid)?);
        failed_jobs += self.run_jobs("calm", jobs).await;
        let (tasks, cpu_after) = (u64::from(jobs) * TASKS_PER_JOB, processes::cpu_time(pid)?);
        let leader_cpu_per_task = (cpu_after - cpu_before) / tasks as u32;
        figures.count("tasks_per_s", (tasks as f64 / start.elapsed().as_secs_f64()) as u64);
        figures.count("leader_cpu_per_task_us", leader_cpu_per_task.as_micros() as u64);

        tokio::time::sleep(IDLE_TIME).await;
        let idle_cpu = processes::cpu_time(pid)? - cpu_after;
        figures.add("idle_leader_cores", idle_cpu.div_duration_f64(IDLE_TIME));
        figures.add("idle_worker_rss_mib", self.most_memory_mib(&workers, "Rss")?);
        figures.add("idle_worker_pss_mib", self.most_memory_mib(&workers, "Pss")?);

        let count = (workers.len() as f64 * KILLED_SHARE).ceil() as usize;
        let victims: Vec<_> = workers.choose_multiple(&mut rand::rng(), count).cloned().collect();
        let start = Instant::now();
        let (failed, lost_before) =
            tokio::join!(self.run_jobs("storm", jobs), self.kill_after(tasks / 3, &victims));
        figures.count("workers_killed", count as u64);
        figures.seconds("jobs_across_kill_s", start.elapsed());
        let status = self.client.status().await?;
        // The dead never reach the new leader, so any session that it lost was a live worker's.
        let absent = workers.len() - count - status.workers.iter().filter(|it| it.up).count();
        let false_deaths = lost_before? + status.totals.workers_lost + absent as u64;
        failed_jobs += failed;
        figures.count("tasks_rebuilt", status.totals.tasks_rebuilt);
        figures.count("false_deaths", false_deaths);
        figures.count("failed_jobs", failed_jobs);
        eprintln!("{}", figures.json());
        Ok(Measured { figures, leader_cpu_per_task, false_deaths, failed_jobs })
    }

    /// Kills `victims` and the leader once `tasks` more are saved. Gives the number of workers that
    /// the leader had taken for lost by then.
    async fn kill_after(&self, tasks: u64, victims: &[Node]) -> Result<u64> {
        let leader = self.cluster.leader()?.context("no coordinator leads")?;
        let mut totals = self.client.status().await?.totals;
        let goal = totals.tasks_saved + tasks;
        until("the moment to kill", PATIENCE, async || {
            tokio::time::sleep(Duration::from_millis(100)).await;
            totals = self.client.status().await?.totals;
            Ok(totals.tasks_saved >= goal)
        })
        .await?;
        block_in_place(|| self.cluster.kill(&[&[leader], victims].concat()))?;
        Ok(totals.workers_lost)
    }

    fn most_memory_mib(&self, workers: &[Node], field: &str) -> Result<f64> {
        let mut most = ByteCount::ZERO;
        for worker in workers {
            let pid =
                self.cluster.pid(worker).with_context(|| format!("{} exited", worker.name))?;
            most = most.max(processes::memory(pid, "smaps_rollup", field)?);
        }
        Ok(most.0 as f64 / f64::from(1 << 20))
    }

    /// Gives the number that failed or gave a wrong result.
    async fn run_jobs(&self, phase: &str, jobs: u32) -> u64 {
        let runs = stream::iter(0..jobs).map(async |number| {
            let outcome = timeout(PATIENCE, self.run_job(format!("{phase}-{number}"))).await;
            let outcome = outcome.unwrap_or_else(|late| Err(late.into()));
            outcome.inspect_err(|error| eprintln!("job {phase}-{number}: {error:#}")).is_err()
        });
        runs.buffer_unordered(JOBS_AT_ONCE)
            .fold(0, async |sum, failed| sum + u64::from(failed))
            .await
    }

    async fn run_job(&self, name: String) -> Result<()> {
        let folder = format!("/scale/{name}");
        self.client.run_job(job(&name, &folder)).await.map_err(JobError::into_error)?;
        let result = self.client.read(&format!("{folder}/part-00000").parse()?).await?;
        let expected: String = (0..WIDTH).map(|task| format!("{task} {name}\n")).collect();
        ensure!(result[..] == *expected.as_bytes(), "its result is wrong");
        Ok(())
    }
}

/// Each first task writes one line, and the rest pass the lines on and merge them in order.
fn job(name: &str, folder: &str) -> JobSpec {
    let stage = |name: &str, command: &[&str], tasks, input: Option<(&str, Mapping)>| StageSpec {
        name: name.to_owned(),
        recipe: RecipeRef::Inline(Recipe {
            command: command.iter().map(|&word| word.to_owned()).collect(),
            ..Recipe::default()
        }),
        arguments: Vec::new(),
        tasks: Some(tasks),
        outputs: 1,
        inputs: Vec::from_iter(input.map(|(name, mapping)| InputSpec {
            source: InputSource::Stage { job: None, name: name.to_owned() },
            mapping,
        })),
        naming: Naming::Unnamed,
        keep: None,
        limits: Limits::default(),
    };
    let write = ["sh", "-c", r#"echo "$1 $3" > "$2""#, "write", "{task}", "{out}", "{args}"];
    let sort = ["sort", "-n", "-S", "1M", "-o", "{out}", "{in}"];
    let stages = vec![
        StageSpec { arguments: vec![name.to_owned()], ..stage("write", &write, WIDTH, None) },
        stage("pass", &sort, WIDTH, Some(("write", Mapping::OneToOne))),
        stage("pass-again", &sort, WIDTH, Some(("pass", Mapping::OneToOne))),
        stage("merge", &sort, 10, Some(("pass-again", Mapping::Gather))),
        StageSpec {
            naming: Naming::Folder(folder.to_owned()),
            ..stage("result", &sort, 1, Some(("merge", Mapping::Gather)))
        },
    ];
    JobSpec { name: name.to_owned(), stages }
}
