//! The benchmark for separate machines, by its documented steps, with every node on loopback.

use std::{
    io,
    net::TcpListener,
    path::Path,
    process::{Child, Command},
};

use rustix::process::{Pid, Signal, kill_process};

/// Stops its node when it is dropped.
struct Tether(Child);

impl Drop for Tether {
    fn drop(&mut self) {
        let _ = kill_process(Pid::from_child(&self.0), Signal::TERM);
        let _ = self.0.wait();
    }
}

fn bench(arguments: &str, folder: &Path) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_regrow-bench"));
    command.args(arguments.split(' ')).env("TMPDIR", folder).current_dir(folder);
    command
}

fn stdout_of(arguments: &str, folder: &Path) -> io::Result<String> {
    let output = bench(arguments, folder).output()?;
    let stdout = String::from_utf8_lossy(&output.stdout).into_owned();
    assert!(output.status.success(), "{stdout}{}", String::from_utf8_lossy(&output.stderr));
    Ok(stdout)
}

#[test]
fn nodes_started_from_the_printed_commands_serve_one_run_after_another() {
    // Nothing else binds or connects from this address, so its free ports stay free.
    let listeners = [(); 9].map(|()| TcpListener::bind("127.0.77.2:0").unwrap());
    let [driver, rival, durable, nodes @ ..] =
        listeners.map(|it| it.local_addr().unwrap().to_string());
    let site = format!(
        "reference --token-file token --driver {driver} --rival {rival} --durable {durable} \
         --coordinators {} --workers {}",
        nodes[..3].join(","),
        nodes[3..].join(",")
    );
    let scratch = tempfile::tempdir().unwrap();
    let folder = scratch.path();
    regrow_proto::Token::generate().write(&folder.join("token")).unwrap();
    let small = "--workers 3 --slots 2 --jobs 2 --task-size 128KiB";
    stdout_of(&format!("machines reference reference {small}"), folder).unwrap();

    let commands = stdout_of(&format!("machines commands {site}"), folder).unwrap();
    let commands = commands.lines().filter_map(|line| line.split_once(" regrow-bench "));
    let start = |command| bench(command, folder).env("REGROW_LOG", "error").spawn().unwrap();
    let _tethers: Vec<_> = commands.map(|(_, command)| Tether(start(command))).collect();

    let run = format!("machines run {site} --only two-copies,rack-loss");
    let stdout = stdout_of(&run, folder).unwrap();
    let line: serde_json::Value = serde_json::from_str(stdout.lines().last().unwrap()).unwrap();
    assert!(line["wrong_outputs"] == 0 && line["failed_jobs"] == 0, "{stdout}");
    assert!(line["over_two_copies"].is_f64() && line["jobs_per_hour"].is_null(), "{stdout}");
}
