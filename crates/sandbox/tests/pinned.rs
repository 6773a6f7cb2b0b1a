//! Pinned runs repeat: under load, when paused, and after the host's runtime has changed.

mod support;

use std::{
    collections::BTreeSet,
    fs,
    os::unix::fs::symlink,
    sync::atomic::{AtomicBool, Ordering},
    thread,
    time::Duration,
};

use regrow_core::ByteCount;
use regrow_sandbox::{Limit, Pins, Status};
use support::{Slot, build, keep_runtime};

/// Threads that race on a counter and on the clock, with locks, sleeps and timeouts.
const RACING_THREADS: &str = r#"
    #include <pthread.h>
    #include <stdio.h>
    #include <time.h>
    #include <unistd.h>
    pthread_mutex_t lock; pthread_cond_t changed; volatile unsigned long mixed;
    void *work(void *name) {
        for (int round = 0; round < 6; round++) {
            for (int i = 0; i < 20000; i++) mixed = mixed * 31 + (long)name;
            struct timespec until;
            clock_gettime(CLOCK_REALTIME, &until);
            until.tv_nsec = (until.tv_nsec + 50000) % 1000000000;
            pthread_mutex_lock(&lock);
            if (mixed & 64) pthread_cond_timedwait(&changed, &lock, &until);
            else pthread_cond_broadcast(&changed);
            pthread_mutex_unlock(&lock);
            dprintf(1, "%p %lu %ld\n", &until, mixed, until.tv_nsec);
            usleep(mixed % 100);
        }
        return 0;
    }
    int main(void) {
        pthread_t threads[4];
        for (long i = 0; i < 4; i++) pthread_create(&threads[i], 0, work, (void *)i);
        for (int i = 0; i < 4; i++) pthread_join(threads[i], 0);
    }"#;
/// Writers that share a pipe, a reader that tells how much each read got, and a kill.
const RACING_PIPES: &str = "{ seq 30000 & seq 20000 & sleep 9 & kill $!; wait; } \
    | dd bs=100k status=noxfer 2>/tmp/reads | cksum; cat /tmp/reads; date +%N";

fn pins() -> Option<Pins> {
    Some(Pins::new(7))
}

/// The different outputs of 1,000 runs, made while other threads keep cores busy.
fn outputs_under_load(script: &str) -> BTreeSet<String> {
    const SLOTS: usize = 4;
    let built = Slot::new();
    built.compile(RACING_THREADS);
    let rerun = || {
        let mut slot = Slot::new();
        let mut spec = slot.script(script, pins());
        spec.program = Some(built.path("program"));
        (0..1000 / SLOTS).map(|_| slot.output(&spec)).collect::<Vec<_>>()
    };
    // On two cores, so that the load is real on any machine and spares the rest of it.
    let (all, mut two) = (rustix::thread::sched_getaffinity(None), rustix::thread::CpuSet::new());
    let all = all.expect("a thread has cores");
    let cores = (0..rustix::thread::CpuSet::MAX_CPU).filter(|&core| all.is_set(core));
    let first = rustix::thread::sched_getcpu();
    cores.cycle().skip_while(|&core| core != first).take(2).for_each(|core| two.set(core));
    rustix::thread::sched_setaffinity(None, &two).expect("these cores are ours");

    let is_done = AtomicBool::new(false);
    let outputs = thread::scope(|scope| {
        for _ in 0..2 {
            scope.spawn(|| {
                while !is_done.load(Ordering::Relaxed) {
                    std::hint::spin_loop()
                }
            });
        }
        let outputs = [(); SLOTS].map(|()| scope.spawn(rerun)).map(|slot| slot.join());
        is_done.store(true, Ordering::Relaxed);
        outputs
    });
    outputs.into_iter().flat_map(|outputs| outputs.expect("every run succeeds")).collect()
}

#[test]
fn a_thousand_reruns_of_racing_threads_give_one_output() {
    assert_eq!(outputs_under_load("exec /program/main").len(), 1);
}

#[test]
fn a_thousand_reruns_of_racing_pipes_give_one_output() {
    assert_eq!(outputs_under_load(RACING_PIPES).len(), 1);
}

#[test]
fn without_pins_the_same_programs_do_not_repeat() {
    let mut slot = Slot::new();
    slot.compile(RACING_THREADS);
    for script in ["/program/main", RACING_PIPES] {
        let spec = slot.script(script, None);
        assert_ne!(slot.output(&spec), slot.output(&spec));
    }
}

#[test]
fn pausing_leaves_no_trace_in_the_output() {
    let mut slot = Slot::new();
    slot.compile(RACING_THREADS);
    let zeros = "dd if=/dev/zero of=/dev/null bs=16M count=20 status=noxfer 2>&1";
    let spec = slot.script(&format!("{zeros}; /program/main; {RACING_PIPES}"), pins());
    let expected = slot.output(&spec);
    for _ in 0..20 {
        let mut running = slot.sandbox.spawn(&spec).unwrap();
        while running.wait_for(Duration::from_micros(100)).unwrap().is_none() {
            running.pause();
            thread::sleep(Duration::from_micros(50));
            running.resume();
        }
        drop(running);
        assert_eq!(fs::read_to_string(slot.path("out/0")).unwrap(), expected);
    }
}

#[test]
fn each_seed_gives_its_own_endless_random_bytes() {
    let mut slot = Slot::new();
    let script = "for n in 1 2; do head -c 3000000 /dev/urandom | tail -c 64 | od -An -x; done";
    let outputs = [1, 2, 1].map(|seed| slot.output(&slot.script(script, Some(Pins::new(seed)))));
    assert_eq!(outputs[0], outputs[2]);
    assert_eq!(outputs[..2].iter().flat_map(|it| it.lines()).collect::<BTreeSet<_>>().len(), 16);
}

/// Recorded tasks depend on these values. If this test fails, old files can no longer be rebuilt.
#[test]
fn the_pinned_machine_never_changes() {
    let mut slot = Slot::new();
    slot.compile(
        r#"
        #include <cpuid.h>
        #include <stdio.h>
        #include <sys/auxv.h>
        int main(void) {
            unsigned a, b, c, d, newest;
            __cpuid_count(7, 0, a, newest, c, d);
            __cpuid(1, a, b, c, d);
            printf("%x %x %x %x %lx ", a, c, d, newest, getauxval(AT_SYSINFO_EHDR));
            printf("%lx\n", *(long *)getauxval(AT_RANDOM));
        }"#,
    );
    let mut spec = slot.script("echo $$ $(date +%F) $(nproc) $(uname -nr)", pins());
    assert_eq!(slot.output(&spec), "2 2020-01-01 1 regrow 5.15.0\n");
    (spec.command, spec.stdout) = (vec!["/program/main".into()], Some(slot.path("out/0")));
    assert_eq!(slot.output(&spec), "830f10 3ed83203 78bfbff 328 0 7e4cd34f87b7cc3d\n");
}

#[test]
fn large_writes_ask_first_for_the_memory_that_they_add_beyond_the_tasks_room() {
    let mut slot = Slot::new();
    slot.compile(
        "#include <fcntl.h>
        #include <unistd.h>
        char bytes[4 << 20];
        int main(void) {
            int file = open(\"/tmp/file\", O_WRONLY | O_CREAT, 0600), all = sizeof bytes;
            return write(file, bytes, all) + pwrite(file, bytes, all, 0) + write(2, bytes, all)
                + write(file, bytes, all) + pwrite(file, bytes, all, 6 << 20) != 5 * all;
        }",
    );
    let mut spec = slot.script("exec /program/main", pins());
    spec.room = Some(ByteCount::mib(5));
    let (file, mut asked) = (slot.path("tmp/file"), Vec::new());
    let mut running = slot.sandbox.spawn(&spec).unwrap();
    let exit = loop {
        if let Some(exit) = running.wait_for(Duration::from_secs(1)).unwrap() {
            break exit;
        }
        if let Some(bytes) = running.wanted_room() {
            // Neither of these is a grant.
            running.pause();
            running.resume();
            thread::sleep(Duration::from_millis(50));
            // In whole MiB, since a file system may count blocks of its own.
            asked.push((fs::metadata(&file).unwrap().len() >> 20, bytes.0.div_ceil(1 << 20)));
            running.grant_room();
        }
    };
    assert_eq!((exit.status, asked), (Status::Exited(0), vec![(4, 4), (8, 2)]));
}

#[test]
fn a_write_of_exactly_4_gib_asks_first_too() {
    let mut slot = Slot::new();
    // Nothing is mapped after the buffer, so a write that does not ask is short.
    slot.compile(
        "#include <unistd.h>
        char bytes[9];
        int main(int count, char **words) {
            count > 1 ? pwrite(1, bytes, 1L << 32, 0) : write(1, bytes, 1L << 32);
        }",
    );
    for script in ["exec /program/main", "exec /program/main pwrite"] {
        let mut spec = slot.script(script, pins());
        spec.room = Some(ByteCount::mib(5));
        let mut running = slot.sandbox.spawn(&spec).unwrap();
        while running.wanted_room().is_none() {
            assert!(running.wait_for(Duration::from_secs(1)).unwrap().is_none(), "it never asked");
        }
        assert!(running.wanted_room() > Some(ByteCount::gib(1)));
    }
}

#[test]
fn the_kernels_time_pages_are_gone() {
    let mut slot = Slot::new();
    let spec = slot.script("exec 3>/tmp/started; while :; do :; done", pins());
    let started = slot.path("tmp/started");
    let mut running = slot.sandbox.spawn(&spec).unwrap();
    while !started.exists() {
        assert!(running.wait_for(Duration::from_millis(5)).unwrap().is_none());
    }
    let inode = |path| fs::metadata(path).map(|it| std::os::unix::fs::MetadataExt::ino(&it)).ok();
    let mut processes = fs::read_dir("/proc").unwrap().flatten().map(|entry| entry.path());
    let task = processes.find(|it| inode(it.join("fd/3")) == inode(started.clone())).unwrap();
    let maps = fs::read_to_string(task.join("maps")).unwrap();
    assert!(maps.contains("[stack]") && !maps.contains("[vvar") && !maps.contains("[vdso]"));
}

/// A program whose first thread runs `body` while a second, which would set `flag`, waits its turn.
fn status_beside_another_thread(body: &str) -> Status {
    let mut slot = Slot::new();
    slot.compile(&format!(
        "#include <pthread.h>
        volatile long flag, counter;
        void *set(void *unused) {{ flag = 1; return 0; }}
        int main(void) {{ pthread_t other; pthread_create(&other, 0, set, 0); {body} }}"
    ));
    slot.run(&slot.script("exec /program/main", pins())).0.status
}

#[test]
fn a_spin_wait_ends_in_a_clear_error() {
    assert_eq!(status_beside_another_thread("while (!flag);"), Status::Limit(Limit::SpinWait));
}

#[test]
fn a_long_computation_is_not_taken_for_a_spin_wait() {
    // Only memory shows its progress: the registers are the same at every lap.
    let count = r#"counter = 400000000; __asm__ volatile("1: lock decq counter(%rip); jnz 1b");"#;
    assert_eq!(status_beside_another_thread(count), Status::Exited(0));
}

#[test]
fn yielding_lets_the_other_thread_run() {
    assert_eq!(status_beside_another_thread("sched_yield(); while (!flag);"), Status::Exited(0));
}

#[test]
fn a_deadlock_is_reported_at_once() {
    assert_eq!(status_beside_another_thread("pause();"), Status::Limit(Limit::Deadlock));
}

#[test]
fn a_task_that_only_sleeps_through_alarms_still_meets_its_time_limit() {
    let mut slot = Slot::new();
    slot.compile(
        "#include <signal.h>
        #include <sys/time.h>
        int main(void) {
            signal(SIGALRM, SIG_IGN);
            setitimer(ITIMER_REAL, &(struct itimerval){{1, 0}, {1, 0}}, 0);
            pause();
        }",
    );
    let mut spec = slot.script("exec /program/main", pins());
    spec.limits.time = Duration::from_millis(200);
    assert_eq!(slot.run(&spec).0.status, Status::Limit(Limit::Time));
}

#[test]
fn an_attempt_is_void_if_a_file_that_it_opened_changes_under_it() {
    let host = tempfile::tempdir().unwrap();
    let (setting, mut slot) =
        (host.path().join("setting"), Slot::allowing(vec![host.path().into()]));
    fs::write(&setting, "old\n").unwrap();
    let script = format!("cat {}; until [ -e /in/go ]; do :; done", setting.display());
    let (mut spec, output, go) =
        (slot.script(&script, pins()), slot.path("out/0"), slot.path("in/go"));
    spec.runtime = vec![host.path().into()];
    let mut running = slot.sandbox.spawn(&spec).unwrap();
    while fs::read(&output).unwrap_or_default().is_empty() {
        assert!(running.wait_for(Duration::from_millis(5)).unwrap().is_none());
    }
    fs::write(&setting, "newer\n").unwrap();
    fs::write(go, "").unwrap();
    assert!(running.wait().unwrap_err().to_string().contains("setting changed during the task"));
}

#[test]
fn a_rerun_sees_the_runtime_of_the_first_run_after_an_upgrade() {
    let host = tempfile::tempdir().unwrap();
    let runtime = host.path().join("runtime");
    let install = |version: u32| {
        let _ = fs::remove_dir_all(&runtime);
        fs::create_dir_all(runtime.join("plugins")).unwrap();
        let library = format!("libv.so.{version}");
        fs::write(runtime.join("v.c"), format!("int version(void) {{ return {version}; }}"))
            .unwrap();
        fs::write(
            runtime.join("m.c"),
            r#"int version(void), printf(const char *, ...);
            int main(void) { printf("library %d\n", version()); }"#,
        )
        .unwrap();
        symlink(&library, runtime.join("libv.so")).unwrap();
        fs::write(runtime.join("tool"), format!("#!{}/shell\n", runtime.display())).unwrap();
        fs::write(runtime.join(format!("plugins/{version}")), "x".repeat(version as usize))
            .unwrap();
        let link = "cc m.c -o shell -L. -lv -Wl,-rpath,'$ORIGIN'; chmod +x tool";
        build(&runtime, &format!("set -e; cc -shared -fPIC v.c -o {library}; {link}"));
    };
    install(1);
    let mut slot = Slot::allowing(vec![host.path().into()]);
    let script =
        format!("cd {}; ./tool; stat -c '%n %s' plugins/*; ls new || :", runtime.display());
    let mut spec = slot.script(&script, pins());
    spec.runtime = vec![runtime.clone()];
    let (first, output) = slot.run(&spec);
    assert_eq!(output, b"library 1\nplugins/1 1\n", "{}", first.stderr);
    let restore = keep_runtime(&first);

    install(2);
    fs::write(runtime.join("new"), "").unwrap();
    assert_eq!(slot.output(&spec), "library 2\nplugins/2 2\nnew\n");
    let mut opened = first.runtime.opened().filter(|file| file.path().starts_with(&runtime));
    assert!(opened.all(|file| file.read().is_err()), "a changed file must not pass for the old");

    fs::remove_dir_all(&runtime).unwrap();
    restore(&slot.path("restored"));
    spec.restored_runtime = Some(slot.path("restored"));
    assert_eq!(slot.output(&spec), "library 1\nplugins/1 1\n");
}

/// Allocators ask for the core all the time. The filter makes asking the kernel fatal.
#[test]
fn every_thread_is_on_core_zero_and_learns_it_without_a_trap() {
    let mut slot = Slot::new();
    slot.compile(
        r#"
        #define _GNU_SOURCE
        #include <linux/filter.h>
        #include <linux/seccomp.h>
        #include <pthread.h>
        #include <sched.h>
        #include <stdio.h>
        #include <sys/syscall.h>
        #include <unistd.h>
        void *tell(void *unused) { printf("%d ", sched_getcpu()); return 0; }
        int main(void) {
        #if __GLIBC_PREREQ(2, 35)
            struct sock_filter rules[] = {
                BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0),
                BPF_JUMP(BPF_JMP | BPF_JEQ, SYS_getcpu, 0, 1),
                BPF_STMT(BPF_RET, SECCOMP_RET_KILL_PROCESS),
                BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW),
            };
            struct sock_fprog filter = {4, rules};
            if (syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, 0, &filter)) return 1;
        #endif
            pthread_t thread;
            pthread_create(&thread, 0, tell, 0);
            pthread_join(thread, 0);
            if (fork()) wait(0);
            tell(0);
        }"#,
    );
    assert_eq!(slot.output(&slot.script("exec /program/main", pins())), "0 0 0 0 ");
}
