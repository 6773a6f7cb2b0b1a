"""Names, bytes and errors through `regrow.Client`."""

import pickle

import pytest

import regrow


def test_bytes_and_local_files_are_put_listed_copied_and_removed(cluster, bucket, tmp_path):
    (tmp_path / "local").write_bytes(b"from a file")
    assert cluster.put(f"/{bucket}/d/a", b"bytes").durable
    cluster.put(f"/{bucket}/d/b", tmp_path / "local")
    cluster.put(f"/{bucket}/dd", memoryview(b"-view")[1:])

    assert [size for _, size in cluster.ls(f"/{bucket}/")] == [5, 11, 4]
    assert cluster.stat(f"/{bucket}/d/b").size == 11
    cluster.get(f"/{bucket}/d/b", tmp_path / "copy")
    assert (tmp_path / "copy").read_bytes() == b"from a file"

    cluster.rm(f"/{bucket}/d", recursive=True)
    assert cluster.ls(f"/{bucket}/") == [(f"/{bucket}/dd", 4)]
    cluster.rm(f"/{bucket}/dd")
    assert cluster.ls(f"/{bucket}/") == []


def test_errors_are_also_the_built_in_ones(cluster, bucket):
    cluster.put(f"/{bucket}/a", b"")
    with pytest.raises(FileExistsError):
        cluster.put(f"/{bucket}/a", b"again")
    with pytest.raises(FileNotFoundError, match=f"/{bucket}/b"):
        cluster.stat(f"/{bucket}/b")
    with pytest.raises(ValueError, match="no-slash"):
        cluster.stat("no-slash")
    with pytest.raises(PermissionError):
        regrow.Client(cluster.config, token="0" * 64).status()


def test_a_pickled_cluster_is_a_client_that_does_not_own_it(cluster):
    copy = pickle.loads(pickle.dumps(cluster))
    assert type(copy) is regrow.Client
    assert [worker.up for worker in copy.status().workers] == [True, True]
