"""What `regrow://` promises beyond fsspec's own tests."""

import bz2
import gzip
import lzma
import multiprocessing
import os
import pickle
import subprocess
import sys
import tomllib
from datetime import UTC, datetime, timedelta
from pathlib import Path

import fsspec
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from fsspec.implementations.memory import MemoryFileSystem

import regrow
from regrow.fsspec import RegrowFileSystem

TREE = ["a/1.csv", "a/2.csv", "a/b/3.csv", "a/b/c/4.txt", "a-b/5.csv", "a.csv", "ab/6.csv", "é x"]


@pytest.fixture
def tree(fs, bucket):
    fs.pipe({f"{bucket}/{name}": name.encode() for name in TREE})
    return bucket


def test_pandas_finds_it_by_the_entry_point_without_importing_regrow(cluster, bucket, tmp_path):
    project = tomllib.loads((Path(__file__).parents[2] / "pyproject.toml").read_text())["project"]
    installed = tmp_path / "regrow-0.dist-info"
    installed.mkdir()
    (installed / "METADATA").write_text("Name: regrow\nVersion: 0\n")
    entry = project["entry-points"]["fsspec.specs"]["regrow"]
    (installed / "entry_points.txt").write_text(f"[fsspec.specs]\nregrow = {entry}\n")
    script = f"""
import pandas as pd
pd.DataFrame({{"x": [1, 2]}}).to_parquet("regrow://{bucket}/k")
assert pd.read_parquet("regrow://{bucket}/k").x.sum() == 3
"""
    subprocess.run([sys.executable, "-c", script], cwd=tmp_path, check=True)
    assert cluster.stat(f"/{bucket}/k").size


def test_listings_match_those_of_fsspecs_own_filesystem(fs, tree):
    model = MemoryFileSystem()
    model.pipe({f"/{tree}/{name}": name.encode() for name in TREE})

    def agree(method, path, **options):
        theirs = getattr(model, method)(f"/{tree}{path}", **options)
        ours = getattr(fs, method)(f"regrow://{tree}{path}", **options)
        assert sorted(ours) == sorted(name[1:] for name in theirs), (method, path, options)

    for path in ["", "/", "/a", "/a/", "/a/b", "/a.csv"]:
        agree("ls", path, detail=False)
        for maxdepth in [None, 1, 2]:
            agree("find", path, maxdepth=maxdepth)
            agree("find", path, maxdepth=maxdepth, withdirs=True)
    for pattern in [
        "*",
        "**",
        "a*",
        "a/*.csv",
        "*/*.csv",
        "**/*.csv",
        "a?/*",
        "a/[1b]*",
        "a*/",
        "z*",
    ]:
        agree("glob", f"/{pattern}")
    assert fs.glob(f"{tree[:-1]}*/a.csv") == [f"{tree}/a.csv"] and tree in fs.ls("", detail=False)
    assert fs.du(tree) == sum(len(name.encode()) for name in TREE)
    for missing in [f"{tree}/a/b/c/4", f"{tree}/a//b", "no-such-bucket", "no bucket"]:
        assert not fs.exists(missing) and fs.find(missing) == []
        for ask in (fs.ls, fs.info, fs.open, fs.rm):
            with pytest.raises(FileNotFoundError):
                ask(missing)


def test_listings_follow_what_a_job_writes_past_one_page(fs, cluster, bucket):
    outputs = [f"{bucket}/out/{number:04}" for number in range(1100)]
    assert fs.glob(f"{bucket}/out/*") == [] and not fs.exists(outputs[0])
    flags = [f"--out=/{path}" for path in outputs]
    cluster.command("run", *flags, "--", "tee", "{out}")
    assert fs.ls(f"{bucket}/out", detail=False) == fs.find(bucket) == outputs
    cluster.rm(f"/{outputs[0]}")
    assert fs.glob(f"{bucket}/out/*") == outputs[1:] and not fs.exists(outputs[0])
    fs.rm(f"{bucket}/out", recursive=True)
    assert not fs.exists(bucket)


def test_only_a_bucket_that_allows_it_is_overwritten(fs, bucket, tmp_path):
    path, other = f"{bucket}/k", f"{bucket}/other"
    fs.pipe({path: b"old", other: b"other"})
    (tmp_path / "local").write_bytes(b"local")
    for write in [
        lambda: fs.pipe(path, b"new"),
        lambda: fs.touch(path),
        lambda: fs.put(str(tmp_path / "local"), path),
        lambda: fs.cp(other, path),
        lambda: fs.mv(other, path),
    ]:
        with pytest.raises(FileExistsError):
            write()
    with pytest.raises(NotImplementedError):
        fs.open(path, "ab")
    assert fs.cat([path, other]) == {path: b"old", other: b"other"}

    fs.mkdir(bucket, allow_overwrite=True)
    before, key, exclusive = fs.open(path), fs.ukey(path), fs.open(f"{bucket}/x", "xb")
    fs.pipe({path: b"new", f"{bucket}/x": b"first"})
    with pytest.raises(FileExistsError):
        exclusive.close()
    assert (before.read(), fs.cat(path), fs.cat(f"{bucket}/x")) == (b"old", b"new", b"first")
    assert key == before.digest != fs.ukey(path) and fs.checksum(path) == int(fs.ukey(path), 16)
    assert abs(fs.modified(path) - datetime.now(UTC)) < timedelta(minutes=15)


def test_a_move_or_a_removal_takes_only_what_it_names(fs, tree):
    def names():
        return [name.removeprefix(f"{tree}/") for name in fs.find(tree)]

    for take in (fs.rm, lambda folder: fs.mv(folder, f"{tree}/z")):
        with pytest.raises(IsADirectoryError):
            take(f"{tree}/a")
    fs.mv(f"regrow://{tree}/a.csv", f"/{tree}/a.csv")
    fs.mv(f"{tree}/a.csv", f"{tree}/")
    assert names() == sorted(TREE)
    fs.mv(f"{tree}/a", f"{tree}/z", recursive=True, maxdepth=1)
    fs.mv(f"{tree}/a/b", f"{tree}/z", recursive=True)
    assert not fs.exists(f"{tree}/a") and fs.cat(f"{tree}/z/b/c/4.txt") == b"a/b/c/4.txt"
    fs.pipe({f"{tree}/k[1]": b"", f"{tree}/k1": b""})
    fs.rm([f"{tree}/k[1]", f"{tree}/z", f"{tree}/a?/*"], recursive=True)
    assert names() == ["a-b/5.csv", "a.csv", "k1", "é x"]
    with pytest.raises(OSError, match="not an empty folder"):
        fs.rmdir(tree)


def test_ranges_of_many_files_come_in_order(fs, tree):
    paths = [f"{tree}/{name}" for name in ["a/1.csv", "none", "a.csv", "a/1.csv"]]
    first, missing, *rest = fs.cat_ranges(paths, [0, 0, -3, 2], [3, 1, None, -4])
    assert [first, *rest] == [b"a/1", b"csv", b"1"] and isinstance(missing, FileNotFoundError)
    with pytest.raises(FileNotFoundError):
        fs.cat_ranges(paths, 0, 1, on_error="raise")


def test_a_transaction_saves_its_files_only_if_it_succeeds(fs, bucket):
    def write():
        fs.pipe(f"{bucket}/a", b"a")
        with fsspec.open(f"regrow://{bucket}/b", "w") as file:
            file.write("b")
        assert fs.find(bucket) == []

    with pytest.raises(KeyError), fs.transaction:
        write()
        raise KeyError
    with fs.transaction:
        write()
    assert fs.cat(f"{bucket}/*") == {f"{bucket}/a": b"a", f"{bucket}/b": b"b"}


@pytest.mark.parametrize("compression", [None, "gzip", "bz2", "xz"])
def test_text_is_saved_by_close_and_by_nothing_else(fs, bucket, compression):
    with fs.open(f"{bucket}/k", "wt", compression=compression, encoding="utf-8") as file:
        file.write("é\nb\n")
    with pytest.raises(KeyError), fs.open(f"{bucket}/failed", "w", compression=compression) as file:
        file.write("half")
        raise KeyError
    with pytest.warns(RuntimeWarning, match="dropped was not saved"):
        fs.open(f"{bucket}/dropped", "w", compression=compression).write("half")
    assert fs.find(bucket) == [f"{bucket}/k"]
    codec = {"gzip": gzip, "bz2": bz2, "xz": lzma}.get(compression)
    assert (codec.decompress if codec else bytes)(fs.cat(f"{bucket}/k")) == "é\nb\n".encode()
    with fs.open(f"{bucket}/k", "r", compression=compression, encoding="utf-8") as file:
        assert list(file) == ["é\n", "b\n"]


def test_a_librarys_with_saves_nothing_if_it_fails_but_a_close_in_an_except_does(fs, bucket):
    class Unprintable:
        def __str__(self):
            raise KeyError

    for mode, half in [("w", "half"), ("wb", b"half")]:
        with pytest.raises(KeyError), fsspec.open(f"regrow://{bucket}/open", mode) as file:
            file.write(half)
            raise KeyError
    with pytest.raises(KeyError):
        pd.DataFrame({"x": ["a", Unprintable()]}).to_csv(f"regrow://{bucket}/csv", chunksize=1)
    table = pa.table({"x": [1]})
    with pytest.raises(KeyError), pq.ParquetWriter(f"{bucket}/pq", table.schema, fs) as writer:
        writer.write_table(table)
        raise KeyError
    log = fs.open(f"{bucket}/log", "wb")
    try:
        raise KeyError
    except KeyError:
        log.close()
        with fsspec.open(f"regrow://{bucket}/report", "w") as file:
            file.write("it failed")
    assert fs.find(bucket) == [f"{bucket}/log", f"{bucket}/report"]


def test_a_scoped_token_does_what_its_rights_allow(fs, cluster, tree, tmp_path):
    def holder(right):
        config = tmp_path / f"{right}.toml"
        cluster.command("token", "create", right, f"--{right}", tree, "--client-config", config)
        return fsspec.filesystem("regrow", config=config)

    reader, writer = holder("read"), holder("write")
    writer.pipe(f"{tree}/new", b"new")
    assert reader.ls("", detail=False) == [tree] and reader.find(tree) == fs.find(tree)
    assert pickle.loads(pickle.dumps(reader.open(f"{tree}/new"))).read() == b"new"
    with pytest.raises(PermissionError):
        reader.pipe(f"{tree}/other", b"")
    with pytest.raises(PermissionError):
        writer.cat_file(f"{tree}/new")


def test_the_example_in_the_docs_runs(fs):
    page = (Path(__file__).parents[2] / "docs/fsspec.md").read_text()
    exec(page.split("```python")[1].split("```")[0], {})
    assert fs.isfile("shop/best.parquet")


def copy(fs: RegrowFileSystem, path: str) -> None:
    fs.cp(path, f"{path}.copy")


@pytest.mark.parametrize("start", ["fork", "spawn"])
def test_other_processes_use_it(fs, tree, start, monkeypatch):
    paths = fs.find(tree)
    monkeypatch.delenv("REGROW_CONFIG")
    with multiprocessing.get_context(start).Pool(3) as pool:
        pool.starmap(copy, [(fs, path) for path in paths])
    assert all(fs.cat(f"{path}.copy") == fs.cat(path) for path in paths)
    assert pickle.loads(pickle.dumps(fs)) == fs == fsspec.AbstractFileSystem.from_json(fs.to_json())


def test_a_failure_is_never_taken_for_a_missing_file(fs, tree):
    with regrow.local_cluster(workers=1, coordinators=1) as other:
        assert not fsspec.filesystem("regrow").exists(tree), "it follows the default cluster"
        stranger = fsspec.filesystem("regrow", token=os.urandom(32).hex())
        orphan = fsspec.filesystem("regrow", config=other.dir, patience_s=0.1)
        for ask in ("exists", "isfile", "isdir", "find", "glob"):
            with pytest.raises(PermissionError):
                getattr(stranger, ask)("b/k")
        other.kill("coordinator-0")
        for ask in ("exists", "isfile", "isdir", "find", "glob"):
            with pytest.raises(regrow.TryAgain):
                getattr(orphan, ask)("b/k")
    assert fsspec.filesystem("regrow") is fs


def test_a_move_that_would_write_over_one_of_its_own_files_moves_nothing(fs, bucket):
    fs.mkdir(bucket, allow_overwrite=True)
    files = {f"{bucket}/d/x": b"outer", f"{bucket}/d/z/x": b"inner"}
    fs.pipe(files)
    for source, target in [(f"{bucket}/d/", f"{bucket}/d/z/"), (list(files), f"{bucket}/flat/")]:
        with pytest.raises(ValueError, match="would be lost"):
            fs.mv(source, target, recursive=True)
        assert fs.cat(fs.find(bucket)) == files


def test_a_transaction_saves_all_the_text_of_a_file_that_is_still_open(fs, bucket):
    with fs.transaction:
        file = fs.open(f"{bucket}/text", "w")
        file.write("hello")
    assert fs.cat(f"{bucket}/text") == b"hello"
