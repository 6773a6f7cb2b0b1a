//! `check`: compares a running cluster's metadata with its checkpoints.
//!
//! The cluster goes on changing meanwhile. An object gets all its checkpoints at once and then only
//! loses them, so the counts are read before and after all else: an object whose count is the same
//! both times did not change, and one that is still counted must have been in storage all along.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use futures::{StreamExt, TryStreamExt, future::ready};
use regrow_client::{Client, Config};
use regrow_core::{ObjectId, RecordedCheckpoint, StorageMark};
use regrow_durable::{Checkpoints, Target};
use serde_json::json;

use super::{cluster::open_local, exit::BadUsage, output::Format, storage::StorageFlags};

const VERIFIED_AT_ONCE: usize = 8;
const PROBLEMS_SHOWN_MAX: usize = 100;
const ADVICE: &str = "A damaged or missing checkpoint makes its file unreadable once no worker holds a copy, \
    so copy out what `regrow get` still gives, or restore the objects from a backup";

#[derive(clap::Args, Debug)]
pub(crate) struct Check {
    /// Also read every checkpoint in full, and compare it with its file's digest
    #[arg(long)]
    verify: bool,
    /// If it lacks nothing, take this storage for the cluster's. Every worker must be stopped
    #[arg(long)]
    adopt: bool,
    #[command(flatten, next_help_heading = "Durable storage, unless `up` started the cluster")]
    storage: StorageFlags,
}

/// What the catalog's checkpoints came to.
#[derive(Default)]
struct Tally {
    per_object: BTreeMap<ObjectId, u32>,
    uncounted: BTreeSet<ObjectId>,
    unreadable: Vec<(ObjectId, String)>,
}

type Counts = BTreeMap<ObjectId, u32>;

impl Check {
    pub(crate) async fn run(self, client: &Client, format: Format) -> Result<()> {
        let (config, cluster) = (Config::discover()?, client.status().await?.cluster);
        let (target, tls) = (self.target(&config)?, config.tls()?);
        let storage = Checkpoints::connect(&target, &config.token()?, tls.as_ref(), cluster)?;
        let before: Counts = client.list_objects().try_collect().await?;
        let tally = tally(client, self.verify.then_some(&storage)).await?;
        let stored = storage.list().try_concat().await?.into_iter().collect();
        let after: Counts = client.list_objects().try_collect().await?;

        let problems = problems(&before, &tally, &stored, &after);
        let checkpoints: u64 = tally.per_object.values().copied().map(u64::from).sum();
        let (objects, count) = (tally.per_object.len(), problems.len());
        let summary = format!("{checkpoints} checkpoints in {objects} objects: {count} problems");
        let lines: Vec<_> =
            problems.iter().take(PROBLEMS_SHOWN_MAX).chain([&summary]).cloned().collect();
        let json = json!({ "checkpoints": checkpoints, "objects": objects, "problems": problems });
        format.print(json, lines.join("\n"))?;
        ensure!(count == 0, "the metadata and the checkpoints disagree. {ADVICE}");
        // Only now. A missing runtime file would be relied on by new tasks, whose files could then
        // never be regrown.
        if self.adopt {
            adopt(client, &storage).await?;
        }
        Ok(())
    }

    fn target(&self, config: &Config) -> Result<Target> {
        match (self.storage.target(), &config.cluster_dir) {
            (Some(target), _) => Ok(target),
            (None, Some(dir)) => Ok(open_local(dir)?.storage()),
            (None, None) => Err(BadUsage("give the --durable-endpoint".to_owned()).into()),
        }
    }
}

async fn adopt(client: &Client, storage: &Checkpoints) -> Result<()> {
    let (old, new) = (client.storage_mark().await?, StorageMark(rand::random()));
    storage.mark(new).await?;
    let taken = client.claim_storage(new, old).await?;
    ensure!(taken == new, "the cluster took another storage meanwhile; see `regrow status`");
    Ok(())
}

async fn tally(client: &Client, verify_in: Option<&Checkpoints>) -> Result<Tally> {
    let read = client.list_checkpoints().map_ok(async |recorded| {
        let failure = match verify_in {
            Some(storage) => verify(storage, &recorded).await.err(),
            None => None,
        };
        Ok((recorded, failure))
    });
    let (mut read, mut tally) = (read.try_buffer_unordered(VERIFIED_AT_ONCE), Tally::default());
    while let Some((RecordedCheckpoint { file, checkpoint, is_counted }, failure)) =
        read.try_next().await?
    {
        let object = checkpoint.object;
        *tally.per_object.entry(object).or_default() += 1;
        tally.uncounted.extend((!is_counted).then_some(object));
        let describe = |why| (object, format!("file {} cannot be read: {why}", file.id));
        tally.unreadable.extend(failure.map(describe));
    }
    Ok(tally)
}

async fn verify(storage: &Checkpoints, recorded: &RecordedCheckpoint) -> regrow_core::Result<()> {
    let reader = storage.open(recorded.checkpoint, recorded.file.content).await?;
    let chunks = reader.read_chunks(0..reader.digests().chunks.len() as u64);
    chunks.boxed().try_for_each(|_| ready(Ok(()))).await
}

fn problems(
    before: &Counts,
    tally: &Tally,
    stored: &BTreeSet<ObjectId>,
    after: &Counts,
) -> Vec<String> {
    let mut problems = Vec::new();
    for (object, count) in after {
        let found = tally.per_object.get(object).copied().unwrap_or(0);
        if before.get(object) == Some(count) && found != *count {
            problems.push(format!(
                "object {object} is counted for {count} checkpoints, and has {found}"
            ));
        }
        if (found > 0 || before.contains_key(object)) && !stored.contains(object) {
            problems.push(format!("object {object} is missing from durable storage"));
        }
    }
    let uncounted = |object| format!("object {object} has checkpoints, and is not counted");
    problems.extend(tally.uncounted.iter().map(uncounted));
    let unreadable = tally.unreadable.iter().filter(|(object, _)| after.contains_key(object));
    problems.extend(unreadable.map(|(_, why)| why.clone()));
    problems
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The problems of one object, given its counts and how many checkpoints were found in it.
    fn judge(before: u32, found: u32, is_stored: bool, after: u32) -> usize {
        let object = ObjectId { epoch: regrow_core::Epoch(1), sequence: 1 };
        let counts = |count| Counts::from_iter((count > 0).then_some((object, count)));
        let tally = Tally { per_object: counts(found), ..Tally::default() };
        let stored = BTreeSet::from_iter(is_stored.then_some(object));
        problems(&counts(before), &tally, &stored, &counts(after)).len()
    }

    #[test]
    fn a_wrong_count_is_a_problem_and_one_that_changed_meanwhile_is_not() {
        assert_eq!(judge(2, 1, true, 2), 1);
        assert_eq!(judge(2, 0, true, 2), 1);
        assert_eq!(judge(3, 2, true, 1), 0);
        assert_eq!(judge(0, 1, true, 2), 0);
    }

    #[test]
    fn an_object_that_came_or_went_meanwhile_is_not_missing() {
        assert_eq!(judge(1, 1, false, 1), 1);
        assert_eq!(judge(1, 1, false, 0), 0);
        assert_eq!(judge(0, 0, false, 1), 0);
    }
}
