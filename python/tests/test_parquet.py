"""pandas, pyarrow, Polars and DuckDB, through `regrow://`, from memory and over the network."""

import duckdb
import fsspec
import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.dataset as ds
import pyarrow.parquet as pq
import pytest

import regrow
from regrow.fsspec import RegrowFileSystem

ROWS = 300_000
TABLE = pa.table(
    {
        "id": np.arange(ROWS),
        "value": np.random.default_rng(1).integers(0, 1 << 40, ROWS),
        "day": np.arange(ROWS) % 5,
    }
)
TOTAL = int(TABLE["value"].to_numpy().sum())


@pytest.fixture(params=[{}, {"remote": True}], ids=["local", "remote"])
def options(fs, request):
    return request.param


@pytest.fixture
def files(options):
    return fsspec.filesystem("regrow", **options)


@pytest.fixture
def duck(files):
    with duckdb.connect() as duck:
        duck.register_filesystem(files)
        duck.register("source", TABLE)
        yield duck


def test_pandas_writes_and_reads_files_and_partitions(options, bucket):
    frame, at = TABLE.to_pandas(), {"storage_options": options or None}
    frame.to_parquet(f"regrow://{bucket}/one.parquet", **at)
    assert pd.read_parquet(f"regrow://{bucket}/one.parquet", **at).equals(frame)
    with pytest.raises(FileExistsError):
        frame.to_parquet(f"regrow://{bucket}/one.parquet", **at)

    frame.to_parquet(f"regrow://{bucket}/days", partition_cols=["day"], **at)
    day = pd.read_parquet(f"regrow://{bucket}/days/", filters=[("day", "==", 3)], **at)
    assert sorted(day.id) == list(range(3, ROWS, 5))

    for name in ["small.csv", "small.csv.gz", "small.csv.zip"]:
        frame.head(1000).to_csv(f"regrow://{bucket}/{name}", index=False, **at)
        assert pd.read_csv(f"regrow://{bucket}/{name}", **at).equals(frame.head(1000))


def test_pyarrow_writes_and_reads_more_partitions_than_the_workers_take_uploads(files, bucket):
    table = TABLE.append_column("shop", pa.array(np.arange(ROWS) // 5 % 30))
    hive = {"partitioning": ["day", "shop"], "partitioning_flavor": "hive", "filesystem": files}
    ds.write_dataset(table, f"{bucket}/sales", format="parquet", **hive)
    dataset = ds.dataset(f"{bucket}/sales", partitioning="hive", filesystem=files)
    assert len(dataset.files) == 150
    assert dataset.to_table(fragment_readahead=32).sort_by("id").cast(table.schema) == table

    with pytest.raises(pa.ArrowInvalid, match="not empty"):
        ds.write_dataset(table, f"{bucket}/sales", format="parquet", **hive)
    hive["existing_data_behavior"] = "delete_matching"
    ds.write_dataset(table.slice(0, 1), f"{bucket}/sales", format="parquet", **hive)
    dataset = ds.dataset(f"{bucket}/sales", partitioning="hive", filesystem=files)
    assert dataset.count_rows() == ROWS - ROWS // 150 + 1


def test_pyarrow_takes_a_uri_and_reads_arrow_files_in_place(fs, bucket):
    pq.write_table(TABLE, f"fsspec+regrow://{bucket}/k.parquet")
    assert pq.read_table(f"fsspec+regrow://{bucket}/k.parquet") == TABLE

    with fs.open(f"{bucket}/k.arrow", "wb") as file, pa.ipc.new_file(file, TABLE.schema) as writer:
        writer.write_table(TABLE)
    with fs.open(f"{bucket}/k.arrow") as file:
        table, whole = pa.ipc.open_file(file).read_all(), pa.py_buffer(file.read_range())
    assert table == TABLE
    assert 0 < table["value"].chunk(0).buffers()[1].address - whole.address < whole.size


def test_polars_writes_sinks_reads_and_scans_open_files(files, bucket):
    frame = pl.from_arrow(TABLE)
    with files.open(f"{bucket}/t/written.parquet", "wb") as file:
        frame.write_parquet(file)
    with files.open(f"{bucket}/t/sunk.parquet", "wb") as file:
        frame.lazy().sink_parquet(file)
    for name in ["written", "sunk"]:
        with files.open(f"{bucket}/t/{name}.parquet") as file:
            assert pl.read_parquet(file).equals(frame)
        with files.open(f"{bucket}/t/{name}.parquet") as file:
            assert pl.scan_parquet(file).select(pl.sum("value")).collect().item() == TOTAL
    scan = pl.scan_pyarrow_dataset(ds.dataset(f"{bucket}/t", filesystem=files))
    assert scan.filter(pl.col("id") < 10).collect().height == 20


def test_polars_takes_a_uri_only_by_way_of_pyarrow(files, options, bucket):
    frame, uri = pl.from_arrow(TABLE), f"regrow://{bucket}/k.parquet"
    frame.write_parquet(
        f"{bucket}/k.parquet", use_pyarrow=True, pyarrow_options={"filesystem": files}
    )
    assert pl.read_parquet(uri, use_pyarrow=True, storage_options=options).equals(frame)
    with pytest.raises(FileNotFoundError):
        pl.read_parquet(uri)


def test_duckdb_copies_globs_and_partitions(duck, files, bucket):
    def total(source):
        return duck.sql(f"SELECT count(*), sum(value) FROM {source}").fetchall()[0]

    duck.sql(f"COPY source TO 'regrow://{bucket}/one.parquet' (ROW_GROUP_SIZE 10000)")
    assert total(f"'regrow://{bucket}/one.parquet'") == (ROWS, TOTAL)
    assert pq.read_table(f"{bucket}/one.parquet", filesystem=files) == TABLE

    partition = f"COPY source TO 'regrow://{bucket}/days' (FORMAT parquet, PARTITION_BY (day)"
    duck.sql(f"{partition})")
    days = f"read_parquet('regrow://{bucket}/days/**/*.parquet', hive_partitioning = true)"
    assert total(days) == (ROWS, TOTAL) and total(f"{days} WHERE day = 3")[0] == ROWS // 5
    duck.sql(f"{partition}, APPEND)")
    assert total(days) == (2 * ROWS, 2 * TOTAL)
    duck.sql(f"{partition}, OVERWRITE)")
    assert total(days) == (ROWS, TOTAL)

    duck.sql(f"COPY source TO 'regrow://{bucket}/threads' (FORMAT parquet, PER_THREAD_OUTPUT)")
    assert total(f"'regrow://{bucket}/threads/*.parquet'") == (ROWS, TOTAL)
    duck.sql(f"COPY source TO 'regrow://{bucket}/one.csv.gz'")
    assert total(f"'regrow://{bucket}/one.csv.gz'") == (ROWS, TOTAL)


def test_duckdbs_threads_share_one_open_file(duck, files, bucket):
    plain = {"compression": "none", "use_dictionary": False, "row_group_size": 2000}
    pq.write_table(TABLE, f"{bucket}/k.parquet", filesystem=files, **plain)
    duck.sql("SET threads = 16; SET enable_external_file_cache = false")
    weighted = "SELECT sum(id::HUGEINT * value) FROM "
    expected = duck.sql(weighted + "source").fetchall()
    for _ in range(30):
        assert duck.sql(weighted + f"'regrow://{bucket}/k.parquet'").fetchall() == expected


def test_duckdb_reads_the_file_that_a_path_names_now(duck, files, bucket):
    uri = f"'regrow://{bucket}/k.parquet'"
    duck.sql(f"COPY (SELECT -1 AS x) TO {uri}")
    with pytest.raises(duckdb.Error, match="already exists"):
        duck.sql(f"COPY (SELECT -2 AS x) TO {uri}")
    assert duck.sql(f"FROM 'regrow://{bucket}/*.parquet'").fetchall() == [(-1,)]
    files.mkdir(bucket, allow_overwrite=True)
    for number in range(3):
        duck.sql(f"COPY (SELECT {number} AS x) TO {uri}")
        assert duck.sql(f"FROM {uri}").fetchall() == [(number,)]
    assert files.find(bucket) == [f"{bucket}/k.parquet"]


@pytest.mark.parametrize("tool", ["pandas", "csv", "pyarrow", "dataset", "duckdb", "partitions"])
def test_no_tool_reports_success_for_a_file_that_was_not_saved(tool, fs, bucket, monkeypatch):
    commit, uri = regrow.Writer.commit, f"regrow://{bucket}/k"

    def lose_a_race(writer):
        if not fs.isfile(writer.path):
            fs.client.put(writer.path, b"a rival's")
        commit(writer)

    monkeypatch.setattr(regrow.Writer, "commit", lose_a_race)
    with duckdb.connect() as duck, pytest.raises(Exception, match="already exists"):
        duck.register_filesystem(fs)
        copy = f"COPY (SELECT 1 AS x, 2 AS y) TO '{uri}' (FORMAT parquet"
        {
            "pandas": lambda: TABLE.to_pandas().to_parquet(uri),
            "csv": lambda: TABLE.to_pandas().head().to_csv(uri),
            "pyarrow": lambda: pq.write_table(TABLE, f"{bucket}/k", filesystem=fs),
            "dataset": lambda: ds.write_dataset(TABLE, bucket, format="parquet", filesystem=fs),
            "duckdb": lambda: duck.sql(f"{copy})"),
            "partitions": lambda: duck.sql(f"{copy}, PARTITION_BY (x))"),
        }[tool]()


def test_a_file_that_is_lost_under_a_reader_is_regrown():
    with regrow.local_cluster(workers=1, coordinators=1, memory="256MiB") as cluster:
        files = RegrowFileSystem(cluster.config, remote=True)
        pq.write_table(TABLE, "b/source", filesystem=files, row_group_size=ROWS // 10)
        cluster.command("run", "--in=/b/source", "--out=/b/made", "--", "cp", "{in}", "{out}")
        parquet = pq.ParquetFile("b/made", filesystem=files)
        first = parquet.read_row_group(0)
        cluster.kill("worker-0")
        assert not cluster.stat("/b/made").durable
        cluster.heal()
        assert pa.concat_tables([first, parquet.read_row_groups(range(1, 10))]) == TABLE
        assert cluster.status().totals["tasks_rebuilt"] == 1
