//! A coordinator that can write no more.

use rustix::process::{Pid, Resource, Rlimit, prlimit};

use crate::harness::{User, finish, wait};

/// What the loader says, under `LD_DEBUG`, as it runs a program's destructors.
const DESTRUCTORS_RUN: &str = "calling fini";

/// Destructors that run under RocksDB's threads abort the process, but only now and then. Whether
/// they run at all can be seen every time.
#[test]
fn a_coordinator_whose_disk_is_full_says_so_and_exits_without_running_destructors() {
    let user = User::new();
    let ordinary = finish(user.command("token token").env("LD_DEBUG", "files")).succeeds();
    assert!(ordinary.stderr.contains(DESTRUCTORS_RUN), "this loader does not tell");

    // Nothing else binds or connects from this address.
    let address = std::net::TcpListener::bind("127.0.77.3:0").unwrap().local_addr().unwrap();
    let script = format!(
        "trap '' XFSZ; LD_DEBUG=files exec \"$0\" coordinator --name c --rack r --dir c \
         --token-file token --listen {address} --peers {address}"
    );
    let coordinator = user.program("sh").arg("-c").arg(script).arg(&user.binary).spawn().unwrap();
    let init = user.regrow(&format!(
        "init --coordinators {address} --token-file token --budget-slots 1 --client-config c.toml"
    ));
    // Unlike a small tmpfs, this needs no root.
    let no_room = Rlimit { current: Some(0), maximum: Some(0) };
    prlimit(Some(Pid::from_child(&coordinator)), Resource::Fsize, no_room).unwrap();
    finish(user.command("--patience 5s rm /b/logged").env("REGROW_CONFIG", "c.toml"));

    let ended = wait(coordinator).fails(1, &["File too large", "error: "]);
    init.succeeds();
    assert!(!ended.stderr.contains(DESTRUCTORS_RUN), "it ran its destructors");
}
