//! The client against scripted coordinators and workers, over real sockets.

#![allow(clippy::unwrap_used, reason = "a test's helpers fail the test by panicking")]

mod calls;
mod coordinator;
mod job_files;
mod programs;
mod reads;
mod worker;
mod writes;

use std::{sync::LazyLock, time::Duration};

use regrow_client::{Client, Patience, Token};
use regrow_core::{ByteCount, Checkpoint, Epoch, FileId, FilePath, ObjectId, StageId};

static TOKEN: LazyLock<Token> = LazyLock::new(Token::generate);

const FILE: FileId = FileId { stage: StageId(7), task: 0, output: 0 };
const CHECKPOINT: Checkpoint = Checkpoint {
    object: ObjectId { epoch: Epoch(1), sequence: 1 },
    offset: 0,
    length: ByteCount(1),
};

fn path() -> FilePath {
    "/bucket/key".parse().unwrap()
}

fn client_of(coordinators: &[&coordinator::FakeCoordinator]) -> Client {
    Client::new(coordinators.iter().map(|fake| fake.address.clone()).collect(), TOKEN.clone(), None)
}

fn impatient(client: Client) -> Client {
    let moment = Duration::from_millis(500);
    client.with_patience(Patience { answer: moment, rebuild: moment, job: moment })
}

/// Bytes in which no two chunks are alike.
fn sample(size: usize) -> Vec<u8> {
    (0..size).map(|at| (at % 251) as u8).collect()
}
