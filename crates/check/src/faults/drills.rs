//! Situations that random faults would seldom bring about, each played once on the quiet cluster.

use std::time::Duration;

use anyhow::Result;
use rand::{SeedableRng, rngs::SmallRng};
use regrow_core::{
    ErrorKind, FileInfo, FilePath, Mapping, Recipe, RecipeState, Request, RequestToken,
};
use tokio::time::{Instant, sleep, timeout};

use super::lanes::Traces;
use crate::{
    blob::{Blob, content_of},
    clients::{RECOVERY_LIMIT, insist, upload_operator},
    fuzz,
    history::{Promise, Violation},
    plan::{Plan, ROUNDS, Stage},
    testbed::{Host, MEMORY, Role, Testbed},
};

/// How long a drill waits for something that may rightly not happen.
const GLANCE: Duration = Duration::from_secs(10);
const TRIES_MAX: u32 = 3;

struct Drills<'a> {
    testbed: &'a Testbed,
    operator: Recipe,
}

/// Gives the number of drills that were inconclusive.
pub(super) async fn run(testbed: &Testbed, seed: u64) -> Result<u32> {
    let drills = Drills { testbed, operator: upload_operator(&testbed.client).await? };
    drills.hostile_bytes(seed).await?;
    drills.change_without_majority().await?;
    drills.refusal().await?;
    let lanes = is_conclusive("unheard lanes", |number| drills.unheard_lanes(number)).await?;
    let quarantine = is_conclusive("quarantine", |number| drills.quarantine(number)).await?;
    patiently(|| testbed.client.remove_prefix("/drill/")).await?;
    Ok(u32::from(!lanes) + u32::from(!quarantine))
}

/// Plays a drill until it has brought its situation about, and says whether it ever did.
async fn is_conclusive<Try>(name: &str, drill: impl Fn(u32) -> Try) -> Result<bool>
where
    Try: Future<Output = Result<bool>>,
{
    for number in 0..TRIES_MAX {
        if drill(number).await? {
            return Ok(true);
        }
        eprintln!("try {} of {TRIES_MAX} at the drill of {name} was inconclusive", number + 1);
    }
    Ok(false)
}

async fn patiently<T, Work>(work: impl Fn() -> Work) -> regrow_core::Result<T>
where
    Work: Future<Output = regrow_core::Result<T>>,
{
    insist(Instant::now() + RECOVERY_LIMIT, work).await
}

fn job(name: &str, stage: Stage) -> Plan {
    let (folder, source) = (format!("/drill/{name}"), "/drill/input".to_owned());
    Plan { folder, source, inputs: Vec::new(), stages: vec![stage] }
}

impl Drills<'_> {
    fn report(&self, violation: Violation) {
        self.testbed.recorder.report(violation);
    }

    /// The operator as a recipe that the cluster has not met.
    fn new_recipe(&self, name: &str) -> Recipe {
        let environment = [("DRILL".to_owned(), name.to_owned())].into();
        Recipe { environment, ..self.operator.clone() }
    }

    /// Runs a job, and gives up on it after `limit`.
    async fn run_job(
        &self,
        plan: &Plan,
        recipe: &Recipe,
        limit: Duration,
    ) -> Result<Option<ErrorKind>> {
        let client = &self.testbed.client;
        let job = client.submit(plan.spec(recipe)).await?.id;
        let Ok(ended) = timeout(limit, patiently(|| client.wait_job(job))).await else {
            patiently(|| client.cancel_job(job)).await?;
            return Ok(Some(ErrorKind::TryAgain));
        };
        Ok(regrow_client::JobError::check(ended?).err().map(|failure| failure.error.kind))
    }

    /// Every node's port gets garbage. One that dies of it is reported like any other crash.
    async fn hostile_bytes(&self, seed: u64) -> Result<()> {
        let (client, path) = (&self.testbed.client, "/drill/input".parse()?);
        client.put_bytes(&Blob { seed, size: 300 << 10 }.bytes(), &path).await?;
        let token = regrow_client::Config::read(&self.testbed.place.config)?.token()?;
        let open = || client.call(Request::Open { path: path.clone(), wait: GLANCE });
        let regrow_core::Response::Located(located) = patiently(open).await? else {
            anyhow::bail!("{path} cannot be located");
        };
        let nodes = self.testbed.hosts.iter().filter(|host| host.role.is_node());
        let attack = |(host, number): (&Host, u64)| {
            let random = SmallRng::seed_from_u64(seed ^ number << 32);
            fuzz::attack_port(host.address(), &token, &located.source, random)
        };
        futures::future::join_all(nodes.zip(0..).map(attack)).await;
        self.testbed.hosts.iter().try_for_each(Host::start)
    }

    /// Rule 8. A leader that can reach no other coordinator is asked for a change, and then dies.
    async fn change_without_majority(&self) -> Result<()> {
        let (client, path): (_, FilePath) = (&self.testbed.client, "/drill/doomed".parse()?);
        client.put_bytes(b"doomed", &path).await?;
        let leader = self.testbed.leader().await;
        let cut =
            self.testbed.network.lose(&[leader], &self.testbed.role(Role::Coordinator), 100)?;
        let request = Request::Remove { token: RequestToken(rand::random()), path: path.clone() };
        let answer = timeout(Duration::from_secs(1), client.ask(&request)).await;
        Host::kill(&[leader])?;
        drop(cut);
        // It stays down until another leads, or its own log would bring the change back.
        let seen = timeout(GLANCE, client.stat(&path)).await;
        if let (Ok(Ok(Ok(_))), Ok(Ok(_))) = (answer, seen) {
            let what = format!("a leader without a majority removed {path}, and now it is back");
            self.report(Promise::Linearizable.broken(what));
        }
        leader.start()?;
        Ok(self.testbed.await_nodes().await?)
    }

    /// A recipe that gives other bytes each time must be refused, and must leave no file.
    async fn refusal(&self) -> Result<()> {
        let plan = job("refused", Stage { is_wild: true, ..Stage::plain(0, 2, 1 << 10) });
        let failure = self.run_job(&plan, &self.new_recipe("refusal"), RECOVERY_LIMIT).await?;
        let left = patiently(|| self.testbed.client.list_page(&plan.folder, None, 10)).await?.items;
        if failure != Some(ErrorKind::Refused) || !left.is_empty() {
            let what = format!("a job that uses RDRAND ended with {failure:?}, and left {left:?}");
            self.report(Promise::Refusal.broken(what));
        }
        Ok(())
    }

    /// Rule 4: lineage is what happened. Workers that are cut off run a wild task and then its reader,
    /// and are back with that result when the wild task has been saved elsewhere, with other bytes.
    /// Says whether that could be brought about.
    async fn unheard_lanes(&self, number: u32) -> Result<bool> {
        let (client, workers) = (&self.testbed.client, self.testbed.role(Role::Worker));
        let name = format!("lanes-{number}");
        let (recipe, lanes) = (self.new_recipe(&name), workers.len() as u32);
        let trial = job(&format!("tame-{name}"), Stage::plain(0, lanes * 3, 1 << 10));
        self.run_job(&trial, &recipe, RECOVERY_LIMIT).await?;
        let short = Stage { rounds: ROUNDS * 150, ..Stage::plain(0, lanes, 1 << 10) };
        // A follower leads its rerun by one worker timeout, which long tasks on busy cores can lose.
        let rounds = (ROUNDS * 500) >> number;
        let reader = Stage { mapping: Mapping::OneToOne, rounds, ..short.clone() };
        let mut plan = job(&name, Stage { is_wild: true, ..short });
        plan.stages.push(reader);
        let (unheard, coordinators) =
            (&workers[..workers.len() / 2], self.testbed.role(Role::Coordinator));
        let traces = |hosts| Traces::from_now(&self.testbed.place.history, hosts);
        let (attempts, facts) = (traces(unheard)?, traces(&coordinators)?);
        let job = client.submit(plan.spec(&recipe)).await?.id;
        sleep(GLANCE / 50).await;
        let cut = self.testbed.network.lose(unheard, &coordinators, 100)?;
        let (outputs, mut made) = (plan.outputs(), Vec::new());
        for output in &outputs[..workers.len()] {
            made.push(self.read_once_saved(&output.path).await?);
        }
        // A follower that still runs when its worker is back is aborted, and tempts nobody.
        let deadline = Instant::now() + GLANCE;
        while !attempts.has_followed()? && Instant::now() < deadline {
            sleep(GLANCE / 500).await;
        }
        drop(cut);
        patiently(|| client.wait_job(job)).await?;
        for ((task, output), input) in (0..).zip(&outputs[workers.len()..]).zip(made) {
            let expected = input.map(|input| Blob::derive(0, task, 0, &[input], 1 << 10));
            if expected.is_none() || self.read_once_saved(&output.path).await? != expected {
                let what = format!("{} was not made from its input as that is saved", output.path);
                self.report(Promise::ExactBytes.broken(what));
            }
        }
        self.testbed.await_nodes().await?;
        attempts.has_tempted(&facts)
    }

    async fn read_once_saved(&self, path: &str) -> Result<Option<Blob>> {
        let path = path.parse()?;
        let read = || async {
            self.testbed.client.read(&path).await.map_err(|error| match error.kind {
                ErrorKind::NotFound => ErrorKind::TryAgain.because(error.to_string()),
                _ => error,
            })
        };
        Ok(Blob::recognize(&patiently(read).await?))
    }

    /// Rules 5 and 6. A recipe passes its trial and then turns wild, while nothing can be made
    /// durable. Says whether that could be brought about.
    async fn quarantine(&self, number: u32) -> Result<bool> {
        let name = format!("quarantine-{number}");
        let (recipe, durable) = (self.new_recipe(&name), self.testbed.role(Role::Durable)[0]);
        let workers = self.testbed.role(Role::Worker).len() as u32;
        for (recipe, name) in [(&self.operator, "ballast"), (&recipe, "tame")] {
            let trial = job(&format!("{name}-{number}"), Stage::plain(0, workers * 3, 1 << 10));
            if let Some(kind) = self.run_job(&trial, recipe, RECOVERY_LIMIT).await? {
                self.report(Promise::JobsSucceed.broken(format!("{}: {kind:?}", trial.folder)));
            }
        }
        durable.set_disk_full(true)?;
        let survivors = self.lose_a_wild_file(&name, &recipe).await?;
        if !survivors.is_empty() {
            self.flood_memory(workers).await?;
        }
        durable.set_disk_full(false)?;
        durable.start()?;
        for (path, saved) in &survivors {
            if let Err(error) = patiently(|| self.check_rescued(path, saved)).await {
                let what = format!("{path} was in memory when its recipe was quarantined: {error}");
                self.report(Promise::Quarantine.broken(what));
            }
        }
        Ok(!survivors.is_empty())
    }

    /// Writes far more than the workers hold, and then removes it. It goes on for seconds, because a
    /// file is safe from eviction for as long as one doomed upload of it lasts.
    async fn flood_memory(&self, workers: u32) -> Result<()> {
        let deadline = Instant::now() + GLANCE;
        // However slow the machine is, twice what they hold.
        for count in (0..).take_while(|&count| count < 16 || Instant::now() < deadline) {
            let ballast =
                job(&format!("flood/{count}"), Stage::plain(count, workers, MEMORY.0 / 8));
            self.run_job(&ballast, &self.operator, GLANCE / 10).await?;
            sleep(GLANCE / 100).await;
        }
        patiently(|| self.testbed.client.remove_prefix("/drill/flood/")).await?;
        Ok(())
    }

    /// Gives the wild files that are still in memory, and only there, once the recipe is quarantined.
    async fn lose_a_wild_file(
        &self,
        name: &str,
        recipe: &Recipe,
    ) -> Result<Vec<(FilePath, FileInfo)>> {
        let client = &self.testbed.client;
        let plan = job(name, Stage { is_wild: true, ..Stage::plain(0, 6, 256 << 10) });
        if self.run_job(&plan, recipe, GLANCE).await?.is_some() {
            return Ok(Vec::new());
        }
        let mut files = Vec::new();
        for output in plan.outputs() {
            let path: FilePath = output.path.parse()?;
            let saved = patiently(|| client.stat(&path)).await?;
            files.extend((!saved.durable).then_some((path, saved)));
        }
        let Some((path, lost)) = files.pop() else { return Ok(files) };
        let mut holders = self.testbed.role(Role::Worker);
        holders.retain(|worker| lost.holders.contains(&worker.name));
        Host::kill(&holders)?;
        holders.iter().try_for_each(|worker| worker.start())?;
        self.testbed.await_nodes().await?;
        let quarantined = || async {
            let state = client.show_recipe(&recipe.id().to_string()).await?.state;
            let is_quarantined = matches!(state, RecipeState::Quarantined { .. });
            is_quarantined.then_some(()).ok_or(ErrorKind::TryAgain.because("it is still trusted"))
        };
        let noticed = async {
            patiently(quarantined).await?;
            sleep(GLANCE / 10).await;
            Ok(())
        };
        let noticed: regrow_core::Result<()> = tokio::select! {
            noticed = noticed => noticed,
            Ok(bytes) = patiently(|| client.read(&path)) => {
                if content_of(&bytes) != lost.content {
                    self.report(Promise::ExactBytes.broken(format!("{path} came back with other bytes")));
                }
                return Ok(Vec::new());
            }
        };
        if let Err(error) = noticed {
            self.report(Promise::Quarantine.broken(format!("{path} cannot be rebuilt: {error}")));
        }
        files.retain(|(_, file)| file.holders.iter().any(|holder| !lost.holders.contains(holder)));
        Ok(files)
    }

    async fn check_rescued(&self, path: &FilePath, saved: &FileInfo) -> regrow_core::Result<()> {
        let now = self.testbed.client.stat(path).await?;
        match (now.durable, now.holders.is_empty()) {
            (false, true) => Err(ErrorKind::Failed.because("its last copy is gone")),
            (false, false) => Err(ErrorKind::TryAgain.because("it is still not durable")),
            _ if content_of(&self.testbed.client.read(path).await?) == saved.content => Ok(()),
            _ => Err(ErrorKind::Failed.because("it has other bytes")),
        }
    }
}
