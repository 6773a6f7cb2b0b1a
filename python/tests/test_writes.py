"""Files that are written a piece at a time: whole or absent, in bounded memory."""

import multiprocessing
import random
from pathlib import Path

import numpy as np
import pytest
from scripts import python

import regrow

MIB = 1 << 20
DATA = random.Random(1).randbytes(12 * MIB + 12345)
# What a draft that ends in memory, in its spool, and on its way to a worker is given.
PLACES = {"memory": (1000, 64 * MIB), "spool": (len(DATA), 64 * MIB), "sent": (len(DATA), 3 * MIB)}


@pytest.fixture(params=PLACES)
def place(request: pytest.FixtureRequest) -> tuple[int, int]:
    return PLACES[request.param]


def written(client: regrow.Client, path: str, size: int, spool_max: int) -> regrow.Writer:
    file = regrow.Writer(client, path, spool_max=spool_max)
    for start in range(0, size, 700_001):
        file.write(DATA[start : min(size, start + 700_001)])
    return file


def test_a_file_appears_whole_when_it_is_closed(cluster, bucket, place):
    file = written(cluster, f"/{bucket}/k", *place)
    assert file.tell() == place[0] and cluster.ls(f"/{bucket}/") == []
    file.close()
    file.close()
    assert bytes(cluster.read(f"/{bucket}/k")) == DATA[: place[0]]
    assert cluster.stat(f"/{bucket}/k").durable
    with pytest.raises(ValueError):
        file.write(b"more")


def test_nothing_is_saved_by_a_writer_that_fails_or_is_dropped(cluster, bucket, place):
    with pytest.raises(KeyError), written(cluster, f"/{bucket}/failed", *place):
        raise KeyError
    with pytest.warns(RuntimeWarning, match="dropped was not saved"):
        written(cluster, f"/{bucket}/dropped", *place)
    written(cluster, f"/{bucket}/later", *place).close()
    assert [entry.path for entry in cluster.ls(f"/{bucket}/")] == [f"/{bucket}/later"]


def test_of_two_writers_of_one_path_the_second_to_close_is_refused(cluster, bucket, place):
    slow = written(cluster, f"/{bucket}/k", *place)
    cluster.put(f"/{bucket}/k", b"first")
    with pytest.raises(FileExistsError):
        slow.close()
    with pytest.raises(FileExistsError):
        cluster.open(f"/{bucket}/k", "wb")
    assert cluster.read(f"/{bucket}/k") == b"first"


def test_a_forked_child_can_neither_save_nor_spoil_its_parents_file(cluster, bucket, place):
    file = written(cluster, f"/{bucket}/k", *place)

    def meddle() -> None:
        with pytest.raises(OSError, match="fork"):
            file.write(b"child")
        with pytest.raises(OSError, match="fork"):
            file.close()

    child = multiprocessing.get_context("fork").Process(target=meddle)
    child.start()
    child.join(60)
    assert child.exitcode == 0 and cluster.ls(f"/{bucket}/") == []
    with file:
        file.write(b"parent")
    assert bytes(cluster.read(f"/{bucket}/k")) == DATA[: place[0]] + b"parent"


def test_any_buffer_can_be_written(cluster, bucket):
    grid = np.arange(12.0).reshape(3, 4)
    pieces = [grid, grid.T, grid[:0], bytearray(b"ab"), memoryview(b"abcd")[::2]]
    with cluster.open(f"/{bucket}/k", "wb") as file:
        assert [file.write(piece) for piece in pieces] == [96, 96, 0, 2, 2]
    assert cluster.read(f"/{bucket}/k") == grid.tobytes() + grid.T.tobytes() + b"abac"


@pytest.mark.parametrize("spool_max", [0, 1 << 30])
def test_a_large_file_is_written_in_little_memory(cluster, bucket, spool_max):
    script = """
import sys, regrow
with regrow.Writer(regrow.Client(), sys.argv[1], spool_max=int(sys.argv[2])) as file:
    for _ in range(200):
        file.write(bytes(1 << 20))
print(open("/proc/self/status").read().split("VmHWM:")[1].split()[0])
"""
    assert int(python("-c", script, f"/{bucket}/k", str(spool_max))) * 1024 < 100 * MIB
    assert cluster.stat(f"/{bucket}/k").size == 200 * MIB
    cluster.rm(f"/{bucket}/k")


def test_a_file_is_sent_as_it_comes_once_its_spool_takes_no_more(cluster, bucket, tmp_path: Path):
    script = """
import resource, sys, regrow
resource.setrlimit(resource.RLIMIT_FSIZE, (2_500_000, 2_500_000))
with open(sys.argv[2], "rb") as local, regrow.Client().open(sys.argv[1], "wb") as file:
    while piece := local.read(700_001):
        file.write(piece)
"""
    (tmp_path / "data").write_bytes(DATA)
    python("-c", script, f"/{bucket}/k", tmp_path / "data")
    assert bytes(cluster.read(f"/{bucket}/k")) == DATA


def test_a_workers_death_fails_only_a_file_that_has_outgrown_its_spool():
    with regrow.local_cluster(workers=1, coordinators=1, memory="128MiB") as cluster:
        spooled = written(cluster, "/b/spooled", *PLACES["spool"])
        sent = written(cluster, "/b/sent", *PLACES["sent"])
        cluster.kill("worker-0")
        cluster.heal()
        spooled.close()
        with pytest.raises(regrow.TryAgain, match="/b/sent was not saved"):
            sent.close()
        assert [entry.path for entry in cluster.ls("/b/")] == ["/b/spooled"]
        assert bytes(cluster.read("/b/spooled")) == DATA
