"""The S3 endpoint under s3fs, pyarrow, Polars and the AWS CLI, each with its own defaults."""

import os
from pathlib import Path

import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.dataset as ds
import pyarrow.fs
import pyarrow.parquet as pq
import pytest
import s3fs
from s3_support import MIB, REGION, Endpoint

import regrow

TABLE = pa.table({"day": [n % 3 for n in range(30_000)], "value": range(30_000)})


@pytest.fixture(scope="module")
def endpoint(cluster: regrow.LocalCluster) -> Endpoint:
    return Endpoint.of(cluster)


def test_s3fs_treats_a_bucket_as_a_file_system(cluster: regrow.LocalCluster, bucket: str) -> None:
    options = cluster.s3_options
    fs, data = s3fs.S3FileSystem(**options, use_listings_cache=False), os.urandom(12 * MIB)
    assert not fs.exists(bucket)
    fs.mkdir(bucket)
    with fs.open(f"{bucket}/d/large", "wb", block_size=5 * MIB) as file:
        for start in range(0, len(data), MIB):
            file.write(data[start : start + MIB])
    fs.pipe(f"{bucket}/d/e/small", b"small")
    fs.touch(f"{bucket}/empty")
    with pytest.raises(OSError, match="already exists"):
        fs.pipe(f"{bucket}/d/e/small", b"other")
    with pytest.raises(FileExistsError):
        fs.pipe(f"{bucket}/d/e/small", b"other", mode="create")

    with fs.open(f"{bucket}/d/large", block_size=MIB) as file:
        file.seek(7 * MIB + 1)
        assert file.read(2 * MIB) == data[7 * MIB + 1 : 9 * MIB + 1]
    assert fs.cat_file(f"{bucket}/d/large", start=-5) == data[-5:]
    assert fs.isdir(f"{bucket}/d/e") and fs.du(bucket) == len(data) + 5
    fs.copy(f"{bucket}/d", f"{bucket}/moved", recursive=True)
    fs.rm(f"{bucket}/d", recursive=True)
    assert fs.glob(f"{bucket}/*/*") == [f"{bucket}/moved/e", f"{bucket}/moved/large"]
    assert fs.cat(f"{bucket}/moved/large") == data

    frame, url = TABLE.to_pandas(), f"s3://{bucket}/frame.parquet"
    frame.to_parquet(url, storage_options=options)
    assert pd.read_parquet(url, storage_options=options).equals(frame)
    fs.rm(bucket, recursive=True)
    assert not fs.exists(bucket)


def test_pyarrow_writes_and_reads_a_partitioned_dataset(
    cluster: regrow.LocalCluster, endpoint: Endpoint, bucket: str
) -> None:
    fs = pyarrow.fs.S3FileSystem(
        endpoint_override=endpoint.url,
        access_key="regrow",
        secret_key=endpoint.secret_key,
        region=REGION,
        allow_bucket_creation=True,
    )
    root, layout = f"{bucket}/sets/one", {"partitioning": ["day"], "partitioning_flavor": "hive"}
    fs.create_dir(bucket)
    for _ in range(2):
        again = {"existing_data_behavior": "delete_matching"}
        ds.write_dataset(TABLE, root, filesystem=fs, format="parquet", **layout, **again)
    dataset = ds.dataset(root, filesystem=fs, partitioning="hive")
    assert dataset.to_table(filter=ds.field("day") == 1)["value"].to_pylist() == [
        *range(1, 30_000, 3)
    ]
    assert len(cluster.ls(f"/{root}/")) == 3, "a job that reads the folder sees no markers"

    with pytest.raises(OSError, match="already exists"):
        pq.write_table(TABLE, dataset.files[0], filesystem=fs)
    data = os.urandom(25 * MIB)
    with fs.open_output_stream(f"{bucket}/large") as stream:
        stream.write(data)
    fs.move(f"{bucket}/large", f"{bucket}/moved")
    with fs.open_input_file(f"{bucket}/moved") as file:
        assert file.read_at(MIB, 20 * MIB) == data[20 * MIB : 21 * MIB] and file.read() == data

    fs.create_dir(f"{bucket}/bare/folder")
    assert fs.get_file_info(f"{bucket}/bare/folder").type == pyarrow.fs.FileType.Directory
    fs.delete_dir(f"{bucket}/sets")
    left = fs.get_file_info(pyarrow.fs.FileSelector(bucket, recursive=True))
    assert sorted(info.base_name for info in left) == ["bare", "folder", "moved"]


def test_polars_sinks_and_scans_parquet(endpoint: Endpoint, bucket: str) -> None:
    options = {
        "aws_endpoint_url": endpoint.url,
        "aws_access_key_id": "regrow",
        "aws_secret_access_key": endpoint.secret_key,
        "aws_region": REGION,
        "aws_allow_http": "true",
    }
    for name in "ab":
        url = f"s3://{bucket}/t/{name}.parquet"
        pl.DataFrame(TABLE).lazy().sink_parquet(url, storage_options=options)
    scan = pl.scan_parquet(f"s3://{bucket}/t/*.parquet", storage_options=options)
    assert scan.select(pl.col("value").sum()).collect().item() == 2 * sum(range(30_000))


def test_the_aws_cli_syncs_copies_and_removes(
    endpoint: Endpoint, bucket: str, tmp_path: Path
) -> None:
    def aws(*arguments: str | Path, stdin: bytes = b"") -> bytes:
        done = endpoint.aws("s3", *arguments, stdin=stdin)
        assert done.returncode == 0, done.stderr
        return done.stdout

    files = {"large": os.urandom(20 * MIB), "sub/a b+c.txt": b"text", "empty": b""}
    for name, data in files.items():
        (tmp_path / "up" / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / "up" / name).write_bytes(data)
        os.utime(tmp_path / "up" / name, (1e9, 1e9))
    root = f"s3://{bucket}"
    aws("mb", root)
    # The empty file matters: the CLI misreads the answer after it, if the connection is reused.
    aws("sync", tmp_path / "up", f"{root}/one")
    assert aws("sync", tmp_path / "up", f"{root}/one") == b"", "nothing has changed"
    aws("mv", "--recursive", f"{root}/one", f"{root}/two")
    aws("sync", f"{root}/two", tmp_path / "down")
    assert {name: (tmp_path / "down" / name).read_bytes() for name in files} == files
    assert aws("ls", root).split() == [b"PRE", b"two/"]

    aws("cp", "-", f"{root}/piped", stdin=files["large"])
    assert aws("cp", f"{root}/piped", "-") == files["large"]
    again = endpoint.aws("s3", "cp", tmp_path / "up/empty", f"{root}/piped")
    assert again.returncode != 0 and b"--overwrite allow" in again.stderr
    aws("rb", "--force", root)
    assert bucket.encode() not in aws("ls")
