//! A task sees only its inputs, its outputs, its program and the runtime, and has no network.
//!
//! Each holds with lineage and without, since the sandbox runs those two differently.

use std::{io::ErrorKind, net::TcpListener};

use crate::harness::{Site, User, finish};

/// What `script` prints, with lineage and without. It may fail.
fn printed(site: &Site, flags: &str, script: &str) -> [String; 2] {
    ["", "--no-lineage"].map(|lineage| {
        let mut run = site.command(&format!("run --out /b/out {flags} {lineage} -- bash -c"));
        finish(run.arg(format!("{{ {script}; }} > {{out}} 2> /dev/null; true"))).succeeds();
        let text = site.text("/b/out");
        site.regrow("rm /b/out").succeeds();
        text
    })
}

#[test]
fn a_task_sees_neither_the_hosts_files_nor_other_stored_ones() {
    let site = Site::up("--workers 1");
    site.put("/b/given", "marker-given\n");
    site.put("/b/other", "marker-other\n");
    site.run("--out /b/made", "echo marker-made | tee /tmp/left-behind > {out}").succeeds();

    let token = site.path("cluster/token");
    let script = format!(
        "cat {}; for top in /*; do case $top in /usr|/bin|/sbin|/lib*|/dev|/proc|/out) ;; \
         *) grep -rh ^marker- $top;; esac; done",
        token.display()
    );
    assert_eq!(printed(&site, "--in /b/given", &script), ["marker-given\n"; 2]);
}

#[test]
fn a_task_has_no_network() {
    let site = Site::up("--workers 1");
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    listener.set_nonblocking(true).unwrap();
    let port = listener.local_addr().unwrap().port();
    let script =
        format!("(echo hello > /dev/tcp/127.0.0.1/{port}) && echo reached || echo cut off");
    assert_eq!(printed(&site, "", &script), ["cut off\n"; 2]);
    assert_eq!(listener.accept().unwrap_err().kind(), ErrorKind::WouldBlock);
}

#[test]
fn a_task_cannot_change_its_input_or_the_runtime_or_signal_a_node() {
    let site = Site::up("--workers 1");
    site.run("--out /b/in", "echo original > {out}").succeeds();
    let worker = site.cluster.pid(&site.workers()[0]).unwrap();
    let script = format!(
        "chmod +w {{in}}; (echo changed > {{in}}); (echo changed > /dev/fd/3) 3< {{in}}; rm -f {{in}}; \
         cat {{in}}; test -w /usr && echo writable; kill -0 {worker} && echo signalled"
    );
    assert_eq!(printed(&site, "--in /b/in", &script), ["original\n"; 2]);
    assert_eq!(site.text("/b/in"), "original\n");
}

#[test]
fn a_task_sees_only_the_runtime_folders_that_it_asks_for_and_the_operator_allows() {
    let (user, tools) = (User::new(), User::new());
    tools.write("allowed/table", "looked up\n");
    tools.write("forbidden/table", "secret\n");
    let [allowed, forbidden] =
        ["allowed", "forbidden"].map(|it| tools.path(it).display().to_string());
    let site = user.up(&format!("--workers 1 --runtime {allowed}"));

    let script = format!("cat {allowed}/table {forbidden}/table");
    assert_eq!(printed(&site, &format!("--runtime {allowed}"), &script), ["looked up\n"; 2]);
    assert_eq!(printed(&site, "", &script), [""; 2]);
    site.run(&format!("--out /b/out --runtime {forbidden}"), "touch {out}").fails(1, &[&forbidden]);
}
