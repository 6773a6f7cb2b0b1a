"""Threads, signals, `fork`, and what a local cluster leaves behind."""

import contextlib
import multiprocessing
import os
import signal
import subprocess
import sys
import textwrap
import threading
import time
from functools import partial
from pathlib import Path

import pytest
import waiting
from scripts import PATIENCE_S, python

import regrow

SMALL = {"workers": 1, "coordinators": 1, "slots": 1}
eventually = partial(waiting.eventually, patience_s=PATIENCE_S)


def processes_of(folder: Path) -> list[str]:
    found = []
    for entry in Path("/proc").glob("[0-9]*/cmdline"):
        with contextlib.suppress(OSError):
            found += [entry.parent.name] if bytes(folder) in entry.read_bytes() else []
    return found


@contextlib.contextmanager
def started(program: str, **environment):
    command = [sys.executable, "-uc", textwrap.dedent(program)]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    with subprocess.Popen(command, env=os.environ | environment, **pipes) as process:
        try:
            yield process
        finally:
            process.kill()


@contextlib.contextmanager
def leader_paused(cluster):
    (pid,) = [node["pid"] for node in cluster.nodes() if node["role"] == "coordinator"]
    os.kill(pid, signal.SIGSTOP)
    try:
        yield
    finally:
        os.kill(pid, signal.SIGCONT)


@pytest.mark.parametrize("ending", ["pass", "1 / 0", "os._exit(0)", "os.kill(os.getpid(), 9)"])
def test_a_local_cluster_ends_with_its_interpreter_though_a_forked_child_lives(tmp_path, ending):
    program = f"""
        import os, sys, regrow
        cluster = regrow.local_cluster(**{SMALL})
        cluster.put("/b/k", b"")
        if os.fork() == 0:
            sys.stdin.read()
            os._exit(0)
        print(cluster.dir)
        {ending}
    """
    with started(program, TMPDIR=str(tmp_path), XDG_STATE_HOME=str(tmp_path)) as process:
        assert process.stdout.readline().startswith(str(tmp_path))
        process.wait(PATIENCE_S)
        eventually(lambda: not processes_of(tmp_path) and not any(tmp_path.iterdir()))


def test_an_interpreter_that_is_killed_while_its_cluster_starts_leaves_nothing(tmp_path):
    with started("import regrow; regrow.local_cluster(); input()", TMPDIR=str(tmp_path)) as process:
        eventually(lambda: processes_of(tmp_path))
        process.kill()
    eventually(lambda: not processes_of(tmp_path) and not any(tmp_path.iterdir()))


def test_leaving_the_block_stops_everything_and_brings_back_the_default(cluster):
    with pytest.raises(ZeroDivisionError), regrow.local_cluster(**SMALL) as inner:
        assert regrow.default_client() is inner and regrow.Client().config == inner.config
        assert processes_of(inner.dir)
        raise ZeroDivisionError
    assert not processes_of(inner.dir) and not inner.dir.parent.exists()
    assert regrow.default_client() is cluster and regrow.Client().config == cluster.config


def test_a_cluster_with_a_folder_keeps_its_files(tmp_path):
    with regrow.local_cluster(dir=tmp_path / "kept", **SMALL) as cluster:
        cluster.put("/b/k", b"kept")
    with regrow.local_cluster(dir=tmp_path / "kept", **SMALL) as cluster:
        assert cluster.read("/b/k") == b"kept"


def test_a_cluster_that_cannot_start_says_why():
    with pytest.raises(regrow.Error, match="at least one worker"):
        regrow.local_cluster(workers=0)


def test_a_forked_child_that_leaves_the_block_and_exits_does_not_stop_the_cluster():
    program = f"""
        import os, sys, regrow
        with regrow.local_cluster(**{SMALL}) as cluster:
            cluster.put("/b/parent", b"")
            if os.fork() == 0:
                cluster.put("/b/child", b"")
                sys.exit(0)
            assert os.wait()[1] == 0
            print(len(cluster.ls("/b/")), all(node["up"] for node in cluster.nodes()))
    """
    assert python("-", stdin=program) == "2 True\n"


def put_and_read(path):
    # The parent's own object, not a copy through a pickle.
    client = regrow.default_client()
    client.put(path, path.encode())
    client.get(path, os.devnull)
    return bytes(client.read(path)).decode()


def test_children_forked_while_threads_are_in_calls_each_make_their_own_changes(cluster, bucket):
    """Siblings that drew the same request token would take each other's write for their own."""
    cluster.put(f"/{bucket}/first", b"x")
    done = threading.Event()

    def keep_calling():
        while not done.is_set():
            cluster.get(f"/{bucket}/first", os.devnull)

    threads = [threading.Thread(target=keep_calling) for _ in range(4)]
    paths = [f"/{bucket}/child/{number:03}" for number in range(100)]
    try:
        for thread in threads:
            thread.start()
        for at in range(0, len(paths), 4):
            with multiprocessing.get_context("fork").Pool(4) as pool:
                batch = paths[at : at + 4]
                assert pool.map_async(put_and_read, batch).get(PATIENCE_S) == batch
    finally:
        done.set()
        for thread in threads:
            thread.join()
    assert [path for path, _ in cluster.ls(f"/{bucket}/child/")] == paths


def test_a_client_can_be_sent_to_a_spawned_process(cluster, bucket):
    with multiprocessing.get_context("spawn").Pool(1) as pool:
        pool.apply(regrow.Client.put, (cluster, f"/{bucket}/k", b"sent"))
    assert cluster.read(f"/{bucket}/k") == b"sent"


def test_other_threads_run_during_a_call_and_a_call_that_gives_up_may_be_retried():
    with regrow.local_cluster(**SMALL) as cluster:
        answers = []
        caller = threading.Thread(target=lambda: answers.append(cluster.status()))
        with leader_paused(cluster):
            caller.start()
            with pytest.raises(regrow.TryAgain):
                regrow.Client(cluster.config, patience_s=0.5).status()
            assert caller.is_alive()
        caller.join()
        assert len(answers) == 1


@pytest.mark.parametrize("call", ["job.wait()", "client.put('/b/k', b'')", "client.read('/b/k')"])
def test_ctrl_c_ends_a_wait_that_nothing_else_would(call):
    program = f"""
        import regrow, signal, sys
        signal.signal(signal.SIGINT, signal.default_int_handler)
        client = regrow.Client(patience_s=3600)
        job = client.job(1)
        try:
            print("waiting")
            {call}
        except KeyboardInterrupt:
            print("interrupted")
        sys.stdin.readline()
        print(len(client.status().workers))
    """
    with regrow.local_cluster(**SMALL) as cluster, contextlib.ExitStack() as stack:
        with leader_paused(cluster):
            process = stack.enter_context(started(program))
            assert process.stdout.readline() == "waiting\n"
            time.sleep(0.3)
            process.send_signal(signal.SIGINT)
            assert process.stdout.readline() == "interrupted\n"
        assert process.communicate("\n", PATIENCE_S)[0] == "1\n"
