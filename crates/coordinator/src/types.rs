//! What the log carries, and openraft's types filled in with it.

use std::{fmt, io};

use bytes::Bytes;
use openraft::type_config::alias;
use regrow_core::{ClusterId, Epoch, Settings, Write};
use serde::{Deserialize, Serialize};

openraft::declare_raft_types!(
    pub(crate) Types:
        D = Proposal,
        R = Verdict,
        Node = Member,
        // openraft's default allows several leaders in one term, and a term must name one core.
        LeaderId = openraft::impls::leader_id_std::LeaderId<u64, u64>,
);

pub(crate) type Raft = openraft::Raft<Types, crate::disk::State>;
pub(crate) type Entry = alias::EntryOf<Types>;
pub(crate) type LogId = alias::LogIdOf<Types>;
pub(crate) type Vote = alias::VoteOf<Types>;
pub(crate) type Membership = alias::StoredMembershipOf<Types>;
pub(crate) type SnapshotMeta = alias::SnapshotMetaOf<Types>;
pub(crate) type Snapshot = alias::SnapshotOf<Types, crate::disk::Image>;

/// The term of the leader that made an entry.
pub(crate) fn term_of(log_id: &LogId) -> u64 {
    log_id.committed_leader_id().term
}

/// One coordinator, as the log records it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Member {
    pub(crate) address: String,
    pub(crate) rack: String,
}

/// The Raft id of the coordinator at `address`. It is not kept on disk, since a coordinator must
/// know who it is when its disk is empty.
pub(crate) fn node_id(address: &str) -> u64 {
    twox_hash::XxHash3_128::oneshot(address.as_bytes()) as u64
}

/// What a cluster is created from. Each coordinator has it before its first log entry, so it can
/// tell its own cluster's messages from another's, and whoever leads first can finish the creation.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Charter {
    pub(crate) cluster: ClusterId,
    pub(crate) settings: Settings,
}

/// Says which core made a proposal, and which of its proposals it is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Stamp {
    pub(crate) epoch: Epoch,
    /// Counts up from 1 in each epoch.
    pub(crate) number: u64,
}

impl Stamp {
    /// What to do with a proposal that has this stamp and was logged in `term`, when `last` is the
    /// stamp of the last one applied. A core's writes are right only on top of exactly its own
    /// earlier writes, so nothing else may be applied.
    pub(crate) fn judge(self, term: u64, last: Option<Stamp>) -> Verdict {
        let applied = last.filter(|last| last.epoch == self.epoch).map_or(0, |last| last.number);
        if self.epoch != Epoch(term) {
            Verdict::Ignored
        } else if self.number <= applied {
            Verdict::Repeated
        } else if self.number == applied + 1 {
            Verdict::Applied
        } else {
            Verdict::Ignored
        }
    }
}

/// What became of a committed entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Verdict {
    Applied,
    /// An earlier entry carried the same proposal.
    Repeated,
    /// Its core had been deposed, or a proposal before it is missing.
    Ignored,
}

/// The writes of one or more batches, or a part of them. They are applied together or not at all.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Proposal {
    pub(crate) stamp: Stamp,
    /// Encoded once, by [`encode_writes`], so that logging and sending only copy them.
    pub(crate) writes: Bytes,
    /// If not, the next proposal continues these bytes.
    pub(crate) is_last_part: bool,
}

impl Proposal {
    /// An entry is sent and fsynced whole, so a larger one would hold up all behind it, or fit in
    /// no message at all. The core may write any amount in one batch.
    pub(crate) const BYTES_MAX: usize = 4 << 20;

    /// The proposals that carry `writes`, numbered on from `stamp`, which becomes that of the last.
    pub(crate) fn split(writes: Vec<u8>, stamp: &mut Stamp) -> Vec<Self> {
        let (mut rest, mut parts) = (Bytes::from(writes), Vec::new());
        while !rest.is_empty() {
            stamp.number += 1;
            let writes = rest.split_to(rest.len().min(Self::BYTES_MAX));
            parts.push(Self { stamp: *stamp, writes, is_last_part: rest.is_empty() });
        }
        parts
    }
}

/// A key, and its new value if it has one.
pub(crate) type RawWrite<'a> = (&'a [u8], Option<&'a [u8]>);

pub(crate) fn decode_writes(mut rest: &[u8]) -> impl Iterator<Item = io::Result<RawWrite<'_>>> {
    std::iter::from_fn(move || {
        let bytes = std::mem::take(&mut rest);
        (!bytes.is_empty()).then(|| {
            let write;
            (write, rest) = postcard::take_from_bytes(bytes).map_err(io::Error::other)?;
            Ok(write)
        })
    })
}

impl fmt::Display for Proposal {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "proposal {} of epoch {}", self.stamp.number, self.stamp.epoch)
    }
}

/// Adds `writes` to the end of `encoded`.
pub(crate) fn encode_writes(writes: Vec<Write>, mut encoded: Vec<u8>) -> Vec<u8> {
    for Write { key, value } in writes {
        // serde goes through a `Vec<u8>` byte by byte, but copies `Bytes` whole.
        let write = (Bytes::from(key), value.map(Bytes::from));
        encoded = postcard::to_extend(&write, encoded).expect("bytes can always be encoded");
    }
    encoded
}
