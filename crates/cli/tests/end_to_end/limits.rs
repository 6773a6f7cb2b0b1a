//! A task that reaches a limit is ended with a clear error, and never sees the limit itself.

use crate::harness::Site;

const BOTH_WAYS: [&str; 2] = ["", "--no-lineage"];

/// Had the script seen an error and carried on, it would have succeeded.
#[track_caller]
fn assert_ended(site: &Site, flags: &str, script: &str, words: &str) {
    let script = format!("{script}; echo carried on > {{out}}");
    site.run(&format!("--out /b/out {flags}"), &script).fails(1, &[words]);
    assert!(site.list("/b/").is_empty());
}

fn python(code: &str) -> String {
    format!("/usr/bin/python3 -c 'import mmap, os, time\n{code}'")
}

#[test]
fn time_memory_processes_and_output_size_are_limited() {
    let site = Site::up("--workers 1 --memory 64MiB");
    let shared =
        python("memory = mmap.mmap(-1, 1 << 28)\nwhile True: memory[::4096] = bytes(1 << 16)");
    for lineage in BOTH_WAYS {
        for (flags, script, words) in [
            ("--timeout 1s", "while :; do :; done", "time limit"),
            ("--heap 64MiB", "tail /dev/zero", "heap limit"),
            ("--heap 64MiB --timeout 60s", &shared, "heap limit"),
            ("--processes 20", "for n in $(seq 50); do sleep 200 & done; wait", "more processes"),
            ("", "cat /dev/zero > {out}", "too big for any worker"),
            ("", "cat /dev/zero > /tmp/scratch", "too big for any worker"),
        ] {
            assert_ended(&site, &format!("{flags} {lineage}"), script, words);
        }
        let uncounted = python("os.memfd_create(\"uncounted\")") + " || exit 3";
        assert_ended(&site, lineage, &uncounted, "code 3");
    }
    site.assert_unharmed();
}

#[test]
fn memory_that_processes_share_counts_once() {
    let site = Site::up("--workers 1");
    let script = python(
        "table = b\"x\" * (100 << 20)\nfor _ in range(4):\n if not os.fork(): time.sleep(999); os._exit(0)\n\
         sum(range(10_000_000)); os._exit(0)",
    );
    for (at, lineage) in BOTH_WAYS.iter().enumerate() {
        let flags = format!("--out /b/{at} --heap 200MiB {lineage}");
        site.run(&flags, &format!("{script} > {{out}}")).succeeds();
    }
}

#[test]
fn a_spin_wait_ends_in_a_clear_error() {
    let site = Site::up("--workers 1");
    site.compile(
        "#include <pthread.h>\nvolatile int flag; void *set(void *it) { flag = 1; return it; }\n\
         int main() { pthread_t thread; pthread_create(&thread, 0, set, 0); while (!flag); }",
        "-pthread -o spin",
    );
    assert_ended(&site, "--bundle spin", "/program/spin", "stuck in a spin-wait");
}
