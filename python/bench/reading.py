"""Reading Arrow data through the package, against pyarrow's memory map of a plain tmpfs file.

Each read opens the file anew, sums every column, and lets it go. The sums are checked.
"""

import statistics
import time

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

COLUMNS = 4
BATCH_ROWS = 1 << 17
ROUNDS = 9


def write(path, size_bytes, seed):
    """Writes an Arrow file of random numbers, and gives the sum of each column."""
    values = np.random.default_rng(seed).integers(
        1 << 30, size=(COLUMNS, size_bytes // COLUMNS // 8)
    )
    table = pa.table({f"column_{number}": column for number, column in enumerate(values)})
    with pa.ipc.new_file(path, table.schema) as writer:
        writer.write_table(table, BATCH_ROWS)
    return values.sum(axis=1).tolist()


def sum_columns(source):
    return [pc.sum(column).as_py() for column in pa.ipc.open_file(source).read_all().columns]


def measure(cluster, folder, files, size_bytes):
    """The median bytes a second of each side, over `files` files of this size."""
    names = [f"{size_bytes}-{number}.arrow" for number in range(files)]
    sums = [write(folder / name, size_bytes, seed) for seed, name in enumerate(names)]
    for name in names:
        cluster.put(f"/arrow/{name}", folder / name)

    def through_regrow(name):
        return sum_columns(pa.py_buffer(cluster.read(f"/arrow/{name}")))

    def plain(name):
        with pa.memory_map(str(folder / name)) as mapped:
            return sum_columns(mapped)

    seconds = {through_regrow: [], plain: []}
    for number in range(ROUNDS):
        for read in (through_regrow, plain) if number % 2 else (plain, through_regrow):
            start = time.perf_counter()
            got = [read(name) for name in names]
            seconds[read].append(time.perf_counter() - start)
            if got != sums:
                raise AssertionError(f"{read.__name__} read other numbers than were written")
    cluster.rm("/arrow", recursive=True)
    for name in names:
        (folder / name).unlink()
    return [files * size_bytes / statistics.median(times) for times in seconds.values()]
