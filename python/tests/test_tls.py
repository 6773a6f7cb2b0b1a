"""A cluster with TLS, as Python's own clients see it."""

import multiprocessing
import ssl
import urllib.error
import urllib.request
from collections.abc import Iterator

import pytest

import regrow


@pytest.fixture(scope="module")
def cluster() -> Iterator[regrow.LocalCluster]:
    with regrow.local_cluster(workers=2, coordinators=1, memory="128MiB", tls=True) as cluster:
        yield cluster


def test_every_http_port_is_verified_by_the_clusters_authority_and_by_no_other(
    cluster: regrow.LocalCluster,
) -> None:
    trusting = ssl.create_default_context(cafile=cluster.dir / "tls/ca.pem")
    trusting.verify_flags |= ssl.VERIFY_X509_STRICT
    urls = [f"https://{node['http']}/health" for node in cluster.nodes()]
    for url in [*urls, cluster.command("dashboard").strip()]:
        for named in (url, url.replace("127.0.0.1", "localhost")):
            with urllib.request.urlopen(named, context=trusting, timeout=60) as answer:
                assert answer.status == 200
        with pytest.raises(urllib.error.URLError, match="CERTIFICATE_VERIFY_FAILED"):
            urllib.request.urlopen(url, timeout=60)


def test_a_client_works_on_both_sides_of_a_fork(cluster: regrow.LocalCluster, bucket: str) -> None:
    data = bytes(range(256)) * 20_000
    cluster.put(f"/{bucket}/parent", data)

    def copy() -> None:
        cluster.put(f"/{bucket}/child", cluster.read(f"/{bucket}/parent"))

    child = multiprocessing.get_context("fork").Process(target=copy, daemon=True)
    child.start()
    child.join(120)
    assert child.exitcode == 0
    assert bytes(cluster.read(f"/{bucket}/child")) == data
