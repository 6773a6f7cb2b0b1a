"""Fixtures for all the Python tests, each of which talks to a cluster of real processes."""

import uuid
from collections.abc import Iterator

import fsspec
import pytest

import regrow
from regrow.fsspec import RegrowFileSystem


@pytest.fixture(scope="module")
def cluster() -> Iterator[regrow.LocalCluster]:
    """The default cluster of one file's tests. A test that kills nodes starts its own."""
    with regrow.local_cluster(workers=2, coordinators=1, slots=2, memory="512MiB") as cluster:
        yield cluster


@pytest.fixture
def bucket() -> str:
    """The name of a bucket that no other test uses, without a slash."""
    return f"test-{uuid.uuid4().hex[:12]}"


@pytest.fixture
def fs(cluster: regrow.LocalCluster) -> RegrowFileSystem:
    """The default cluster, as `regrow://`. A checkout has no entry point to register it."""
    fsspec.register_implementation("regrow", RegrowFileSystem, clobber=True)
    return fsspec.filesystem("regrow")
