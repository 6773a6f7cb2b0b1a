"""Fixtures for all the Python tests, each of which talks to a cluster of real processes."""

import uuid
from collections.abc import Iterator

import pytest

import regrow


@pytest.fixture(scope="module")
def cluster() -> Iterator[regrow.LocalCluster]:
    """The default cluster of one file's tests. A test that kills nodes starts its own."""
    with regrow.local_cluster(workers=2, coordinators=1, slots=2, memory="512MiB") as cluster:
        yield cluster


@pytest.fixture
def bucket() -> str:
    """The name of a bucket that no other test uses, without a slash."""
    return f"test-{uuid.uuid4().hex[:12]}"
