//! A rebuild sees what the first run saw, whatever has become of the host and of the user's files.

use std::{fs, os::unix::fs::symlink};

use serde_json::json;

use crate::{
    harness::{Site, User, noise},
    lineage_only::stage,
};

#[test]
fn a_file_regrows_after_its_library_is_upgraded_and_after_it_is_deleted() {
    let host = User::new();
    let runtime = host.path("runtime").display().to_string();
    let install = |version: u32| {
        host.write(&format!("runtime/plugins/{version}"), "");
        let source = format!("int version(void) {{ return {version}; }}");
        host.compile(&source, "-shared -o runtime/libversion.so");
    };
    install(1);
    host.write("runtime/table", noise(1, 3 << 20));
    let main = r#"int printf(const char *, ...), version(void); int main() { printf("%d\n", version()); }"#;
    host.compile(main, &format!("-o runtime/tool -Lruntime -lversion -Wl,-rpath,{runtime}"));
    let site = Site::up(&format!("--slots 2 --runtime {runtime}"));
    let save = |path: &str| {
        let script = format!("cd {runtime}; (./tool; ls plugins; wc -l < table) > {{out}}");
        let mut stage = stage(&script, None, "");
        (stage["runtime"], stage["tasks"]) = (json!([runtime]), json!(6));
        (stage["name"], stage["output"]) = (json!("a"), json!(path));
        site.save_by_lineage([stage]);
    };
    save("/b/old");
    let stored = site.list("/.runtime/").len();
    install(2);
    save("/b/new");
    assert_eq!(site.list("/.runtime/").len(), stored + 2, "one more library, and a manifest");
    let paths = ["/b/old/part-00000", "/b/new/part-00000"];
    assert!(
        site.text(paths[0]).starts_with("1\n1\n") && site.text(paths[1]).starts_with("2\n1\n2\n")
    );

    site.assert_regrown(&paths);
    fs::remove_dir_all(&runtime).unwrap();
    site.assert_regrown(&paths);
}

#[test]
fn a_file_regrows_after_its_program_script_and_bundle_are_edited_and_deleted() {
    let site = Site::up("");
    let write = |word: &str| {
        site.compile(
            &format!("int puts(const char *); int main() {{ puts(\"{word}\"); }}"),
            "-o tool",
        );
        site.write(
            "step.sh",
            format!("(echo {word}; /program/tool; cat /program/data/deep/word) > $1"),
        );
        site.write("data/deep/word", word);
    };
    write("old");
    let (command, bundle) = (["sh", "step.sh", "{out}"], ["tool", "data"]);
    site.save_by_lineage([
        json!({ "name": "a", "command": command, "bundle": bundle, "output": ["/b/out"] }),
    ]);
    write("new");
    site.assert_regrown(&["/b/out"]);
    fs::remove_dir_all(site.path("data")).unwrap();
    ["tool", "step.sh"].iter().for_each(|name| fs::remove_file(site.path(name)).unwrap());
    site.assert_regrown(&["/b/out"]);
    assert_eq!(site.text("/b/out"), "old\nold\nold");
}

/// All that a program can easily learn. It looks only when told to, and so passes its trial.
const SURVEY: &str = r#"exec > {out} 2>&1; [ "$0" = look ] || exit 0
    ulimit -a; id; umask; env; ls -lainsR /in /out /tmp /etc /dev /program; ls -lai / /proc/self/fd
    stat {in} /usr/bin/cat /dev/stderr; stat -f /in /tmp /usr; du -k {in}; mkdir new; stat new
    /usr/bin/python3 -c 'if True:
        import ctypes, os, ssl, sys
        print(id(object()), ctypes.CDLL("libc.so.6").malloc(1 << 20))
        print(os.lseek(os.open(sys.argv[1], 0), 0, os.SEEK_HOLE))' {in}
    grep -c . {in}; chmod g+s /tmp; date +%N"#;

#[test]
fn nothing_that_a_task_can_look_at_differs_in_its_rebuild() {
    // A restored runtime lies in the worker's folder, which need not be on the host's file system.
    let elsewhere = tempfile::tempdir_in("/dev/shm").unwrap();
    let site = Site::up("--workers 1 --slots 2");
    let folder = site.cluster.data_dir(&site.workers()[0]);
    site.cluster.kill(&site.workers()).unwrap();
    fs::remove_dir_all(&folder).unwrap();
    symlink(elsewhere.path(), folder).unwrap();
    site.up_again();
    // An input with a hole, which a copy that comes from durable storage no longer has.
    site.run("--out /b/in --no-lineage", "seq 100000 > {out}; truncate -s 9M {out}").succeeds();
    let survey = |path: &str, argument: &str| {
        let mut stage = stage("", Some("/b/in"), path);
        (stage["command"], stage["args"]) = (json!(["bash", "-c", SURVEY]), json!([argument]));
        stage
    };
    site.write("job.json", json!({ "stages": [survey("/b/trial", "pass")] }).to_string());
    site.regrow("submit job.json --wait").succeeds();
    site.save_by_lineage([survey("/b/first", "look"), survey("/b/second", "look")]);
    assert!(site.text("/b/first").contains("max user processes"));

    site.assert_regrown(&["/b/second", "/b/first"]);
}
