//! What makes a launch cheap cannot be seen or reached by a task.

mod support;

use std::{
    fs::{self, File},
    os::unix::fs::{FileTypeExt, MetadataExt},
    time::Duration,
};

use regrow_sandbox::{Cause, Pins, Status};
use support::{Slot, build, keep_runtime, modes};

fn pins() -> Option<Pins> {
    Some(Pins::new(7))
}

#[test]
fn a_task_cannot_reach_the_thread_that_started_it() {
    let mut slot = Slot::new();
    // Its id is 2 in a launcher of unpinned tasks, where no task's first process has that id.
    for (pins, thread) in modes().into_iter().zip([2, 32_767]) {
        let script = format!(
            "kill -0 {thread} && echo there; prlimit --pid {thread} --nofile=9:9 || echo refused; \
             ls /proc/{thread}/root; kill -STOP {thread}; kill -9 {thread}; kill -33 {thread}"
        );
        assert_eq!(slot.output(&slot.script(&script, pins.clone())), "there\nrefused\n");
        assert_eq!(slot.output(&slot.script("echo $PPID $(ulimit -n)", pins)), "1 4096\n");
    }
}

#[test]
fn a_pinned_task_cannot_make_the_calls_that_started_it() {
    let mut slot = Slot::new();
    slot.compile(
        r#"
        #include <errno.h>
        #include <stdio.h>
        #include <sys/syscall.h>
        int main(void) {
            syscall(SYS_personality, 0, 0, 0, 0, 0L); printf("%d ", errno);
            syscall(SYS_chroot, "/tmp", 0, 0, 0, 0L); printf("%d ", errno);
            syscall(SYS_clone, 0x800011, 0, 0, 0, 0L); printf("%d", errno);
        }"#,
    );
    let expected = format!("{0} {0} {1}", libc::ENOSYS, libc::EINVAL);
    assert_eq!(slot.output(&slot.script("/program/main", pins())), expected);
}

#[test]
fn a_task_starts_the_same_whatever_ran_before_it() {
    let state =
        "umask; ulimit -a; pwd; ls /dev/fd/; env --list-signal-handling true 2>&1; date +%N";
    let litter = "umask 77; ulimit -n 9; cd /; trap '' INT; exec 7</dev/null; sleep 5 & date";
    let mut slot = Slot::new();
    let spec = slot.script(state, pins());
    let first = slot.output(&spec);
    assert!(!first.contains("BLOCK") && !first.contains("IGNORE"), "{first}");
    slot.output(&slot.script(litter, pins()));
    assert_eq!(slot.output(&spec), first);
}

#[test]
fn a_command_that_cannot_be_passed_fails_the_task_and_not_the_next() {
    let mut slot = Slot::new();
    for pins in modes() {
        for command in [vec![], vec!["echo".into(), "a\0b".into()]] {
            let mut spec = slot.script("", pins.clone());
            spec.command = command;
            let (exit, _) = slot.run(&spec);
            assert_eq!(exit.status, Status::Exited(127));
            assert!(exit.stderr.starts_with("regrow: cannot run"), "{}", exit.stderr);
        }
        assert_eq!(slot.run(&slot.script("true", pins)).0.stderr, "");
    }
}

/// Prints all that the loader learnt from `CPUID`, an address, and the time. On standard error it
/// says how many of the loader's bytes are not the file's.
const AFTER_THE_LOADER: &str = r#"
    #define _GNU_SOURCE
    #include <fcntl.h>
    #include <link.h>
    #include <string.h>
    #include <stdio.h>
    #include <sys/platform/x86.h>
    #include <time.h>
    #include <unistd.h>
    int compare(struct dl_phdr_info *it, size_t size, void *unused) {
        if (!strstr(it->dlpi_name, "ld-")) return 0;
        int file = open(it->dlpi_name, 0), changed = 0;
        for (const ElfW(Phdr) *part = it->dlpi_phdr; part < it->dlpi_phdr + it->dlpi_phnum; part++)
            for (long at = 0; part->p_flags & PF_X && at < part->p_filesz; at++) {
                char byte;
                pread(file, &byte, 1, part->p_offset + at);
                changed += byte != *(char *)(it->dlpi_addr + part->p_vaddr + at);
            }
        return fprintf(stderr, "%d", changed);
    }
    int main(void) {
        for (int leaf = 0; leaf < 9; leaf++)
            for (int word = 0; word < 8; word++)
                printf("%x ", ((unsigned *)__x86_get_cpuid_feature_leaf(leaf))[word]);
        for (int name = _SC_LEVEL1_ICACHE_SIZE; name <= _SC_LEVEL4_CACHE_LINESIZE; name++)
            printf("%ld ", sysconf(name));
        printf("%p %ld", &printf, clock());
        dl_iterate_phdr(compare, 0);
    }"#;

#[test]
fn a_loader_with_shortcuts_learns_what_traps_would_tell_it() {
    let mut slot = Slot::new();
    slot.compile(AFTER_THE_LOADER);
    // Only a loader that is part of the runtime gets them.
    let copy =
        "cp /lib64/ld-linux-x86-64.so.2 ld-copy; cc -w main.c -o slow -Wl,-I/program/ld-copy";
    build(&slot.path("program"), copy);
    let [cold, warm, slow] = ["main", "main", "slow"].map(|name| {
        let (exit, output) = slot.run(&slot.script(&format!("exec /program/{name}"), pins()));
        (exit.stderr.parse::<u32>().unwrap(), String::from_utf8(output).unwrap())
    });
    assert_eq!(cold, warm);
    assert!(cold.0 > 0 && slow.0 == 0, "{} and {} bytes were changed", cold.0, slow.0);
    assert_eq!(cold.1, slow.1);
}

#[test]
fn a_long_environment_hides_nothing_from_pinning() {
    let mut slot = Slot::new();
    slot.compile(
        r#"
        #include <stdio.h>
        #include <sys/auxv.h>
        int main(void) { printf("%lx %lx", getauxval(AT_SYSINFO_EHDR), *(long *)getauxval(AT_RANDOM)); }"#,
    );
    let mut spec = slot.script("", pins());
    (spec.command, spec.stdout) = (vec!["/program/main".into()], Some(slot.path("out/0")));
    // Each count puts the end of a page at another place in what the kernel hands over.
    for count in 0..600 {
        spec.environment.insert(format!("V{count}"), String::new());
        assert_eq!(slot.output(&spec), "0 7e4cd34f87b7cc3d");
    }
}

#[test]
fn a_path_is_followed_anew_when_the_task_has_changed_a_link_on_it() {
    let host = tempfile::tempdir().unwrap();
    for name in ["old", "new"] {
        fs::create_dir(host.path().join(name)).unwrap();
        fs::write(host.path().join(name).join("file"), name).unwrap();
    }
    let mut slot = Slot::allowing(vec![host.path().into()]);
    let script = format!(
        "for to in old new; do ln -sfn {}/$to /tmp/link; cat /var/tmp/link/file; done",
        host.path().display()
    );
    let mut spec = slot.script(&script, pins());
    spec.runtime = vec![host.path().into()];
    let (first, output) = slot.run(&spec);
    assert_eq!(output, b"oldnew");
    keep_runtime(&first)(&slot.path("restored"));
    spec.restored_runtime = Some(slot.path("restored"));
    assert_eq!(slot.output(&spec), "oldnew");
}

#[test]
fn a_runtime_folder_is_kept_however_its_path_is_spelt() {
    let host = tempfile::tempdir().unwrap();
    fs::write(host.path().join("file"), "kept").unwrap();
    let (parent, name) = (host.path().parent().unwrap(), host.path().file_name().unwrap());
    let (parent, name) = (parent.display(), name.display());
    for spelt in [format!("{parent}/{name}/"), format!("/{parent}/./{name}")] {
        let mut slot = Slot::allowing(vec![host.path().into()]);
        let mut spec = slot.script(&format!("cat {parent}/{name}/file"), pins());
        spec.runtime = vec![spelt.into()];
        keep_runtime(&slot.run(&spec).0)(&slot.path("restored"));
        spec.restored_runtime = Some(slot.path("restored"));
        assert_eq!(slot.output(&spec), "kept");
    }
}

#[test]
fn a_launcher_leaves_the_users_pipe_allowance_to_tasks() {
    let mut slot = Slot::new();
    let started = slot.path("tmp/started");
    let spec = slot.script("exec 3>/tmp/started; while :; do :; done", pins());
    let mut running = slot.sandbox.spawn(&spec).unwrap();
    while !started.exists() {
        assert!(running.wait_for(Duration::from_millis(5)).unwrap().is_none());
    }
    let inode = |path| fs::metadata(path).map(|it| it.ino()).ok();
    let mut processes = fs::read_dir("/proc").unwrap().flatten().map(|entry| entry.path());
    let task = processes.find(|it| inode(it.join("fd/3")) == inode(started.clone())).unwrap();
    let status = fs::read_to_string(task.join("status")).unwrap();
    let launcher = status.lines().find_map(|line| line.strip_prefix("PPid:\t")).unwrap();
    // Its standard error is ours, and may be a pipe.
    let own = fs::read_dir(format!("/proc/{launcher}/fd")).unwrap().flatten();
    let own = own.filter(|entry| entry.file_name() != "2").map(|entry| entry.path());
    let pipes = own.filter(|path| fs::metadata(path).is_ok_and(|it| it.file_type().is_fifo()));
    let open = |path| File::options().read(true).write(true).open(path).unwrap();
    let sizes = pipes.map(|path| rustix::pipe::fcntl_getpipe_size(open(path)).unwrap());
    assert_eq!(sizes.max(), Some(4096));
}

/// Threads, children, alarms and other calls among many readings of the clock, all of which it
/// prints a checksum of. With an argument it reads by way of `syscall`, which can get no stub. On
/// standard error it says whether the C library's code for reading was changed.
const READING_THE_CLOCK: &str = r#"
    #include <pthread.h>
    #include <signal.h>
    #include <stdio.h>
    #include <string.h>
    #include <sys/syscall.h>
    #include <sys/time.h>
    #include <time.h>
    #include <unistd.h>
    int is_trapped; volatile unsigned long sum;
    void note(int clock, long by) {
        struct timespec now;
        if (is_trapped) syscall(SYS_clock_gettime, clock, &now); else clock_gettime(clock, &now);
        if (now.tv_nsec >= 1000000000) _exit(1);
        sum = (sum * 31 + now.tv_sec) * 31 + now.tv_nsec + by;
    }
    void ring(int signal) { note(CLOCK_REALTIME, 9); }
    void *work(void *name) {
        for (int i = 0; i < 40000; i++) {
            note(i % 1000 ? i % 2 : CLOCK_PROCESS_CPUTIME_ID, (long)name);
            if (i % 7001 == 0) usleep(3000);
            for (int j = 0; i % 4999 == 0 && j < i % 80; j++) access("/", 0);
        }
        return 0;
    }
    int main(int count, char **arguments) {
        char before[128];
        memcpy(before, clock_gettime, sizeof before);
        is_trapped = count > 1;
        signal(SIGALRM, ring);
        setitimer(ITIMER_REAL, &(struct itimerval){{0, 70000}, {0, 70000}}, 0);
        pthread_t threads[2];
        for (long i = 0; i < 2; i++) pthread_create(&threads[i], 0, work, (void *)i);
        for (int i = 0; i < 2; i++) pthread_join(threads[i], 0);
        if (!fork()) { work(0); dprintf(1, "%lx ", sum); execl("/bin/date", "date", "+%N", 0); }
        if (!vfork()) { note(CLOCK_MONOTONIC, 3); execl("/bin/true", "true", 0); }
        work(0);
        while (wait(0) > 0);
        note(CLOCK_MONOTONIC, 0);
        printf("%lx %d\n", sum, clock_gettime(CLOCK_MONOTONIC, 0));
        fprintf(stderr, "%d", !!memcmp(before, clock_gettime, sizeof before));
    }"#;

#[test]
fn readings_of_the_clock_are_the_same_with_a_stub_as_with_traps() {
    let mut slot = Slot::new();
    slot.compile(READING_THE_CLOCK);
    for causes in [&[][..], &[Cause::Clock, Cause::Schedule]] {
        let [leased, trapped] = ["", "trapped"].map(|way| {
            let pins = Some(Pins::new(7).changing(causes));
            let (exit, output) = slot.run(&slot.script(&format!("exec /program/main {way}"), pins));
            (exit.stderr, String::from_utf8(output).unwrap())
        });
        assert_eq!((&leased.0[..], &trapped.0[..]), ("1", "0"));
        assert_eq!(leased.1, trapped.1);
    }
}

#[test]
fn the_clock_is_never_behind_what_a_process_read_before_it_ended() {
    let mut slot = Slot::new();
    slot.compile(
        r#"
        #include <stdio.h>
        #include <time.h>
        int main(void) {
            struct timespec now;
            printf("1577836800.");
            for (int i = 0; i < 300; i++) clock_gettime(CLOCK_REALTIME, &now);
            printf("%09ld\n", now.tv_nsec);
        }"#,
    );
    let output = slot.output(&slot.script("/program/main; date +%s.%N", pins()));
    assert!(output.lines().count() == 2 && output.lines().is_sorted(), "{output}");
}

#[test]
fn pausing_leaves_no_trace_in_a_lease() {
    let mut slot = Slot::new();
    slot.compile(READING_THE_CLOCK);
    let spec = slot.script("/program/main; date +%N", pins());
    let expected = slot.output(&spec);
    for _ in 0..20 {
        let mut running = slot.sandbox.spawn(&spec).unwrap();
        while running.wait_for(Duration::from_micros(100)).unwrap().is_none() {
            running.pause();
            running.resume();
        }
        drop(running);
        assert_eq!(fs::read_to_string(slot.path("out/0")).unwrap(), expected);
    }
}

#[test]
fn the_clocks_stub_is_not_in_the_way_of_a_static_programs_heap() {
    let mut slot = Slot::new();
    slot.compile(
        r#"
        #include <stdio.h>
        #include <string.h>
        #include <time.h>
        #include <unistd.h>
        int main(void) {
            char before[128];
            struct timespec now;
            memcpy(before, clock_gettime, sizeof before);
            for (int i = 0; i < 300; i++) clock_gettime(CLOCK_REALTIME, &now);
            printf("%d %d", !!memcmp(before, clock_gettime, sizeof before), sbrk(1 << 30) != (void *)-1);
        }"#,
    );
    build(&slot.path("program"), "cc -w -static main.c -o main");
    assert_eq!(slot.output(&slot.script("/program/main", pins())), "1 1");
}
