//! Many workers meet the same large runtime file at once.

use std::time::Duration;

use regrow_core::{ByteCount, ContentHash, ErrorKind, FilePath};
use regrow_sim::World;

use crate::rig::*;

#[test]
fn a_runtime_file_is_left_to_its_first_sender_for_a_while_and_then_to_anyone() {
    let mut world = World::new(without_cuts());
    let path = FilePath::of_runtime(ContentHash::of(b"library")).to_string();
    let size = ByteCount::mib(4);
    world.begin_write(&path, size).unwrap();
    assert_eq!(world.write(&path, size).unwrap_err().kind, ErrorKind::TryAgain);

    // The first sender never finishes, and neither does the second.
    world.pass(Duration::from_secs(3));
    world.begin_write(&path, size).unwrap();
    world.write(&path, size).unwrap();
}
