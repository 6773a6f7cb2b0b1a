"""Buffers that share a worker's memory, and open files, while things happen to what they show."""

import gc
import io
import multiprocessing
import os
import pickle
import random
import signal
import threading
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import pyarrow as pa
import pytest
from waiting import eventually

import regrow

MIB = 1 << 20
DATA = random.Random(1).randbytes(20 * MIB + 12345)


@pytest.fixture(params=["local", "remote"])
def client(cluster: regrow.LocalCluster, request: pytest.FixtureRequest) -> regrow.Client:
    return regrow.Client(cluster.config, remote=request.param == "remote")


@pytest.fixture
def path(cluster: regrow.LocalCluster, bucket: str) -> Iterator[str]:
    cluster.put(f"/{bucket}/data", DATA)
    eventually(lambda: cluster.stat(f"/{bucket}/data").holders)
    yield f"/{bucket}/data"
    cluster.rm(f"/{bucket}", recursive=True)


def address_of(view: memoryview) -> int:
    return int(np.frombuffer(view, np.uint8).ctypes.data)


def mapping_at(address: int) -> list[str]:
    """The permissions, offset, device, inode and name of the shared mapping there, if any."""
    for line in Path("/proc/self/maps").read_text().splitlines():
        span, *fields = line.split()
        start, end = (int(edge, 16) for edge in span.split("-"))
        if start <= address < end and fields[0].endswith("s"):
            return fields
    return []


def is_unlinked(view: memoryview) -> bool:
    return mapping_at(address_of(view))[-1] == "(deleted)"


def test_numpy_and_pyarrow_use_the_workers_own_memory(cluster, bucket):
    table, sink = pa.table({"x": np.arange(3_000_000)}), pa.BufferOutputStream()
    with pa.ipc.new_file(sink, table.schema) as writer:
        writer.write_table(table)
    cluster.put(f"/{bucket}/table", sink.getvalue().to_pybytes())
    eventually(lambda: cluster.stat(f"/{bucket}/table").holders)

    view, again = cluster.read(f"/{bucket}/table"), cluster.read(f"/{bucket}/table")
    start = address_of(view)
    read = pa.ipc.open_file(pa.py_buffer(view)).read_all()
    assert read == table
    assert start <= read["x"].chunk(0).buffers()[1].address < start + len(view)
    assert mapping_at(start)[0] == "r--s"
    assert mapping_at(start)[2:4] == mapping_at(address_of(again))[2:4], "the same inode"


def test_a_mapping_lasts_exactly_as_long_as_its_last_view(cluster, path):
    view = cluster.read(path)
    start, tail = address_of(view), np.frombuffer(view[-100:], np.uint8)
    view.release()
    del view
    gc.collect()
    assert mapping_at(start) and tail.tobytes() == DATA[-100:]
    del tail
    assert not mapping_at(start)


def test_a_buffer_cannot_be_written(client, path):
    view = client.read(path)
    with pytest.raises(TypeError):
        view[0] = 0
    with pytest.raises(ValueError):
        np.frombuffer(view.obj, np.uint8).setflags(write=True)
    with pytest.raises(TypeError):
        io.BytesIO(b"x").readinto(view.obj)


def test_ranges_are_those_of_a_slice(client, path, bucket):
    edges = [None, 0, 1, 262143, 262144, 9 * MIB, -1, -300000, len(DATA), 1 << 70]
    for start in edges:
        for end in edges:
            assert bytes(client.read(path, start, end)) == DATA[start:end]
    client.put(f"/{bucket}/empty", b"")
    assert client.read(f"/{bucket}/empty") == client.open(f"/{bucket}/empty").read() == b""
    with pytest.raises(FileNotFoundError):
        client.read(f"/{bucket}/none")


def test_an_open_file_acts_as_one_in_memory_does(client, path):
    chance, model = random.Random(2), io.BytesIO(DATA)
    with client.open(path) as file:
        assert file.is_mapped != client._options["remote"]
        for _ in range(400):
            if chance.random() < 0.4:
                position = chance.randrange(len(DATA) + MIB)
                assert file.seek(position - len(DATA), os.SEEK_END) == model.seek(position)
            size = chance.choice([0, 1, 100, 262144, 300000, 3 * MIB])
            assert file.read(size) == model.read(size)
            assert file.readline() == model.readline()
            assert bytes(file.read_buffer(size)) == model.read(size)
            ours, theirs = np.zeros(size // 4, np.int32), np.zeros(size // 4, np.int32)
            assert file.readinto(ours) == model.readinto(theirs)
            assert np.array_equal(ours, theirs) and file.tell() == model.tell()
        file.seek(5)
        assert file.read() == DATA[5:]
    with pytest.raises(ValueError):
        file.read_range(0, 1)


def test_a_buffer_keeps_its_bytes_when_its_file_is_removed_and_its_path_reused(cluster, path):
    view = cluster.read(path)
    cluster.rm(path)
    eventually(lambda: is_unlinked(view))
    cluster.put(path, bytes(len(DATA)))
    assert bytes(view) == DATA


def test_an_open_file_never_reads_the_file_that_took_its_path(cluster, client, path):
    witness, file = cluster.read(path), client.open(path)
    sent = pickle.dumps(file)
    cluster.rm(path)
    cluster.put(path, bytes(len(DATA)))
    eventually(lambda: is_unlinked(witness))
    if file.is_mapped:
        assert file.read() == DATA
    else:
        with pytest.raises(OSError, match=r"removed|overwritten"):
            file.read()
    with pytest.raises(OSError, match=r"removed|overwritten"):
        pickle.loads(sent).read()


def test_an_open_file_and_a_buffer_work_on_both_sides_of_a_fork(client, path):
    view, file = client.read(path), client.open(path)
    file.read(10)

    def read_the_rest() -> None:
        assert bytes(view) == DATA and file.read() == DATA[10:]
        file.close()

    child = multiprocessing.get_context("fork").Process(target=read_the_rest)
    child.start()
    child.join(60)
    assert child.exitcode == 0
    assert pickle.loads(pickle.dumps(file)).read() == DATA[10:]
    read_the_rest()


def test_a_buffer_keeps_its_bytes_when_its_copy_is_evicted():
    with regrow.local_cluster(workers=1, coordinators=1, memory="64MiB") as cluster:
        cluster.put("/b/held", DATA)
        eventually(lambda: cluster.stat("/b/held").holders)
        view = cluster.read("/b/held")
        for number in range(4):
            fill = ["dd", "if=/dev/zero", "of={out}", "bs=1M", "count=12"]
            cluster.command("run", "--out", f"/b/fill-{number}", "--", *fill)
        eventually(lambda: is_unlinked(view))
        assert not cluster.stat("/b/held").holders
        assert bytes(view) == DATA
        assert bytes(cluster.read("/b/held")) == DATA


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGTERM, signal.SIGSTOP])
def test_a_buffer_and_an_open_file_keep_their_bytes_whatever_stops_their_worker(fault):
    with regrow.local_cluster(workers=1, coordinators=1, memory="128MiB") as cluster:
        cluster.put("/b/held", DATA)
        eventually(lambda: cluster.stat("/b/held").holders)
        # The open file has touched none of its pages yet, so each will fault after the worker ends.
        view, file = cluster.read("/b/held"), cluster.open("/b/held")
        [worker] = [node["pid"] for node in cluster.nodes() if node["role"] == "worker"]
        os.kill(worker, fault)
        if fault != signal.SIGSTOP:
            eventually(lambda: is_unlinked(view))
            cluster.kill("worker-0")
            cluster.heal()
            cluster.put("/b/other", bytes(len(DATA)))
        assert bytes(view) == DATA and bytes(file.read_range(0, 9 * MIB)) == DATA[: 9 * MIB]
        if fault == signal.SIGSTOP:
            os.kill(worker, signal.SIGCONT)
    assert bytes(view) == DATA and file.read() == DATA, "with the whole cluster gone"


def test_a_read_that_fails_can_be_tried_again_and_skips_nothing():
    with regrow.local_cluster(workers=1, coordinators=1, memory="128MiB") as cluster:
        cluster.put("/b/held", DATA)
        file = regrow.Client(cluster.config, remote=True, patience_s=3).open("/b/held")
        first = file.read(100)
        cluster.kill("worker-0")
        with pytest.raises(regrow.TryAgain):
            file.read(3 * MIB)
        cluster.heal()
        assert first + file.read() == DATA


def test_other_threads_run_while_a_read_waits():
    with regrow.local_cluster(workers=1, coordinators=1, memory="128MiB") as cluster:
        cluster.put("/b/held", DATA)
        file = regrow.Client(cluster.config, remote=True, patience_s=30).open("/b/held")
        [worker] = [node["pid"] for node in cluster.nodes() if node["role"] == "worker"]
        for read in (file.read_range, file.read):
            os.kill(worker, signal.SIGSTOP)
            # Only this thread can end the wait, and it needs the GIL to do so.
            threading.Timer(0.5, os.kill, [worker, signal.SIGCONT]).start()
            assert bytes(read()) == DATA
