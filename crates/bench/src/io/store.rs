//! A round on regrow: three coordinators, and one worker with a slot for each client.
//!
//! A write is timed from submitting its task until the client hears that the outputs are saved, and
//! a read from opening the path. Checkpoints go on in the background, at the usual rate.

use std::time::Duration;

use anyhow::{Result, ensure};
use regrow::local::{Guard, Options};
use regrow_client::{Client, JobError, Program, RunOptions};
use regrow_core::{ByteCount, FilePath, Recipe, RecipeRef};
use tokio::{
    runtime::{Builder, Handle},
    sync::oneshot,
};

use super::{Rates, Round, Step, pattern::Check};
use crate::{
    machine::{self, Scratch},
    mount::Mount,
    processes,
};

const FOLDER: &str = "/io/";
/// For removed files to leave memory, which an upload that is under way may delay.
const EMPTYING_PATIENCE: Duration = Duration::from_secs(120);

/// Dropping it takes the cluster down, and then removes its folder.
pub(super) struct Store {
    /// For all that is not a step of a round.
    pub(super) client: Client,
    callers: Vec<Caller>,
    pub(super) program: Recipe,
    pub(super) cluster: Guard,
    _scratch: Scratch,
}

/// A client with connections and a thread of its own, as if it were a process.
struct Caller {
    client: Client,
    thread: Handle,
    _stop: oneshot::Sender<()>,
}

impl Caller {
    fn start(client: Client) -> Result<Self> {
        let runtime = Builder::new_current_thread().enable_all().build()?;
        let (thread, (_stop, stopped)) = (runtime.handle().clone(), oneshot::channel());
        std::thread::spawn(move || runtime.block_on(stopped));
        Ok(Self { client, thread, _stop })
    }
}

impl Store {
    pub(super) async fn start(round: Round, tls: bool) -> Result<Self> {
        let memory = round.size().scaled(2.0).max(ByteCount::mib(64));
        let options = Options { slots: round.clients, memory, tls, ..Options::with_workers(1) };
        Self::with(&options, round.clients).await
    }

    pub(super) async fn with(options: &Options, clients: u32) -> Result<Self> {
        let scratch = Scratch::new_in(&std::env::temp_dir())?;
        let binary = machine::program_beside_this_one("regrow")?;
        let cluster = Guard::up(&binary, &scratch.path().join("cluster"), options)?;
        let token = cluster.token()?;
        let tls = cluster.tls()?;
        let connect = || Client::new(cluster.coordinators(), token.clone(), tls.clone());
        let callers = (0..clients).map(|_| Caller::start(connect())).collect::<Result<_>>()?;
        let client = connect();
        let program = machine::program_beside_this_one("regrow-pattern")?;
        let program = client.upload_program(&Program::new([program.to_string_lossy()])).await?;
        Ok(Self { client, callers, program, cluster, _scratch: scratch })
    }

    pub(super) async fn round(&self, round: Round) -> Result<Rates> {
        let mut rates = Rates::new();
        let first = [Step::Write, Step::LocalRead, Step::RemoteRead];
        for steps in [&first[..], &[Step::WriteOneByOne, Step::LocalReadWhole]] {
            for &step in steps {
                let rate = round.race(|number| {
                    let Caller { client, thread, .. } = &self.callers[number as usize];
                    thread.spawn(take(step, client.clone(), self.program.clone(), round, number))
                });
                rates.insert(step, rate.await?);
            }
            self.remove_all().await?;
        }
        Ok(rates)
    }

    /// Returns once the memory is free, so that freeing it slows no later step.
    pub(super) async fn remove_all(&self) -> Result<()> {
        self.client.remove_prefix(FOLDER).await?;
        let mounts = Mount::all_of(&self.cluster)?;
        // The program stays, and is smaller than any file.
        let is_empty = async || Ok(mounts.iter().all(|it| it.used() < Some(ByteCount::mib(2))));
        processes::until("removed files to leave memory", EMPTYING_PATIENCE, is_empty).await
    }
}

pub(super) fn path_of(label: u32) -> Result<FilePath> {
    Ok(format!("{FOLDER}{label}").parse()?)
}

/// One client's part in a step.
async fn take(
    step: Step,
    client: Client,
    program: Recipe,
    round: Round,
    number: u32,
) -> Result<()> {
    let (labels, size) = (round.labels(number), round.file_size);
    if step == Step::Write {
        return write(&client, &program, labels, size).await;
    }
    let client = if step == Step::RemoteRead { client.remote() } else { client };
    for label in labels {
        match step {
            Step::WriteOneByOne => write(&client, &program, label..label + 1, size).await?,
            _ => read(&client, step, label, size).await?,
        }
    }
    Ok(())
}

pub(super) async fn write(
    client: &Client,
    program: &Recipe,
    labels: std::ops::Range<u32>,
    size: usize,
) -> Result<()> {
    let arguments =
        vec!["write".into(), labels.start.to_string(), size.to_string(), "{out}".into()];
    let outputs: Vec<_> = labels.map(path_of).collect::<Result<_>>()?;
    let (recipe, options) =
        (RecipeRef::Inline(program.clone()), RunOptions { arguments, ..RunOptions::default() });
    client.run_recipe(&[], &outputs, recipe, &options).await.map_err(JobError::into_error)?;
    Ok(())
}

async fn read(client: &Client, step: Step, label: u32, size: usize) -> Result<()> {
    let (file, mut check) = (client.open(&path_of(label)?).await?, Check::new(label, size));
    if step == Step::LocalReadWhole {
        check.next(&file.map().await?)?;
    } else {
        let mut reader = file.reader(..);
        while let Some(piece) = reader.next().await? {
            check.next(piece)?;
        }
    }
    ensure!(file.is_mapped() == (step != Step::RemoteRead), "{step:?} went the wrong way");
    Ok(check.finish()?)
}
