"""The S3 endpoint while nodes die: every answer is the right bytes, or plainly no answer."""

import http.client
import json
import os
import socket
import subprocess
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import replace
from pathlib import Path

import pytest
from botocore.exceptions import BotoCoreError, ClientError
from s3_support import MIB, Endpoint, Upload, body, keys, refused, save_by_lineage, stat
from waiting import eventually

import regrow

# Far more than the sockets between a worker and a client can hold.
COUNT = "seq 8000000 > {out}"
COUNTED = subprocess.run(["seq", "8000000"], capture_output=True, check=True).stdout
WORKERS = "worker-0", "worker-1"


@pytest.fixture
def cluster() -> Iterator[regrow.LocalCluster]:
    with regrow.local_cluster(workers=2, coordinators=1, slots=2, memory="512MiB") as cluster:
        yield cluster


@contextmanager
def gateway(cluster: regrow.LocalCluster, folder: Path, *flags: str) -> Iterator[Endpoint]:
    """A second gateway, started as on a machine of its own: it cannot map a worker's memory."""
    with socket.create_server(("127.0.0.1", 0)) as free:
        host, port = free.getsockname()
    [coordinator] = [node["address"] for node in cluster.nodes() if node["role"] == "coordinator"]
    line = [cluster.binary, "gateway", f"--listen={host}:{port}", f"--dir={folder}", *flags]
    line += [f"--coordinators={coordinator}", f"--token-file={cluster.dir / 'token'}"]
    for path in cluster.dir.glob("nodes/worker-*/data/**/*"):
        if path.is_socket():
            path.unlink()

    def listens() -> bool:
        with socket.socket() as probe:
            return probe.connect_ex((host, port)) == 0

    with subprocess.Popen(line) as process:
        try:
            eventually(listens)
            yield replace(Endpoint.of(cluster), url=f"http://{host}:{port}")
        finally:
            process.kill()


def rebuilt(cluster: regrow.LocalCluster) -> int:
    return int(json.loads(cluster.command("status", "--json"))["totals"]["tasks_rebuilt"])


def test_a_get_goes_on_from_the_same_byte_when_its_holder_is_killed(
    cluster: regrow.LocalCluster, tmp_path: Path
) -> None:
    save_by_lineage(cluster, COUNT, "/data/count")
    with gateway(cluster, tmp_path) as endpoint:
        stream = endpoint.boto3().get_object(Bucket="data", Key="count")["Body"]
        start = stream.read(MIB)
        cluster.kill(*stat(cluster, "/data/count")["holders"])
        assert start + stream.read() == COUNTED
    assert rebuilt(cluster) == 1


def test_a_get_regrows_a_lost_file_from_the_input_that_it_had_before_an_overwrite(
    cluster: regrow.LocalCluster,
) -> None:
    s3 = Endpoint.of(cluster).boto3()
    cluster.command("bucket", "set", "data", "--overwrite", "allow")
    s3.put_object(Bucket="data", Key="words", Body=b"pear\napple\n")
    save_by_lineage(cluster, "sort {in} > {out}", "/data/sorted", "/data/words")
    s3.put_object(Bucket="data", Key="words", Body=b"other\n")
    cluster.kill(*WORKERS)
    cluster.heal()

    assert s3.head_object(Bucket="data", Key="sorted")["ContentLength"] == 11
    assert rebuilt(cluster) == 0
    assert body(s3, "data", "sorted") == b"apple\npear\n"
    assert rebuilt(cluster) == 1
    assert body(s3, "data", "words") == b"other\n"


def test_a_read_that_cannot_finish_is_a_broken_connection_or_a_503(
    cluster: regrow.LocalCluster, tmp_path: Path
) -> None:
    save_by_lineage(cluster, COUNT, "/data/count")
    with gateway(cluster, tmp_path, "--patience=3s") as endpoint:
        answer = endpoint.begin("GET", "/data/count", {}).getresponse()
        start = answer.read(MIB)
        cluster.kill(*WORKERS)
        with pytest.raises((http.client.IncompleteRead, ConnectionError)):
            answer.read()
        assert start == COUNTED[:MIB]
        with refused(503):
            body(endpoint.boto3(), "data", "count")
        with refused(503):
            endpoint.boto3().put_object(Bucket="data", Key="new", Body=b"new")

        cluster.kill("coordinator-0")
        with refused(503):
            endpoint.boto3().head_object(Bucket="data", Key="count")
        with refused(503):
            keys(endpoint.boto3(), "data")
    cluster.heal()
    assert body(Endpoint.of(cluster).boto3(tries=3), "data", "count") == COUNTED


def test_readers_of_a_key_that_is_overwritten_while_nodes_die_get_one_whole_version(
    cluster: regrow.LocalCluster, tmp_path: Path
) -> None:
    cluster.command("bucket", "set", "data", "--overwrite", "allow")
    size, stop, saved, reads = 2 * MIB, threading.Event(), [0], [0]

    def version(number: int) -> bytes:
        return number.to_bytes(8) * (size // 8)

    def repeat(endpoint: Endpoint, is_writer: bool) -> None:
        s3, tried = endpoint.boto3(), 0
        while not stop.is_set():
            try:
                if is_writer:
                    tried += 1
                    s3.put_object(Bucket="data", Key="k", Body=version(tried))
                    saved[0] = tried
                else:
                    oldest, data = saved[0], body(s3, "data", "k")
                    number = int.from_bytes(data[:8])
                    assert number >= oldest and data == version(number)
                    reads[0] += 1
            except ClientError as error:
                assert error.response["ResponseMetadata"]["HTTPStatusCode"] == 503, error
            except BotoCoreError:
                pass

    cluster.put("/data/k", version(0))
    with gateway(cluster, tmp_path) as endpoint, ThreadPoolExecutor(3) as pool:
        loops = [pool.submit(repeat, endpoint, is_writer) for is_writer in (True, False, False)]
        try:
            for victim in *WORKERS, "coordinator-0", "durable":
                cluster.kill(victim)
                cluster.heal()
                goals = saved[0] + 5, reads[0] + 5
                eventually(
                    lambda goals=goals: (  # type: ignore[misc]
                        (saved[0] > goals[0] and reads[0] > goals[1])
                        or any(loop.done() for loop in loops)
                    )
                )
        finally:
            stop.set()
        for loop in loops:
            loop.result()


def test_parts_that_a_gateway_loses_give_an_error_and_never_a_file(
    cluster: regrow.LocalCluster,
) -> None:
    s3 = Endpoint.of(cluster).boto3(tries=3)
    staged = cluster.dir / "nodes/gateway/data/gateway-parts"
    upload = Upload(s3, "data", "k")
    parts = [upload.part(number, os.urandom(2 * MIB)) for number in (1, 2)]
    with next(staged.iterdir()).open("r+b") as part:
        part.write(b"rot on the disk")
    with refused(400, "InvalidPart"):
        upload.complete(parts)

    cluster.kill("gateway")
    cluster.heal()
    with refused(404, "NoSuchUpload"):
        upload.complete(parts)
    with refused(404, "NoSuchUpload"):
        upload.part(3, b"more")
    assert cluster.ls("/data/") == [] and list(staged.iterdir()) == []
    upload = Upload(s3, "data", "k")
    upload.complete([upload.part(1, b"again")])
    assert body(s3, "data", "k") == b"again"


def test_a_completion_that_fails_keeps_its_parts_and_an_abandoned_upload_does_not(
    cluster: regrow.LocalCluster, tmp_path: Path
) -> None:
    with gateway(cluster, tmp_path / "one", "--patience=3s") as endpoint:
        upload, data = Upload(endpoint.boto3(), "data", "k"), os.urandom(2 * MIB)
        parts = [upload.part(1, data)]
        cluster.kill(*WORKERS)
        with pytest.raises(ClientError, match="ServiceUnavailable"):
            upload.complete(parts)
        cluster.heal()
        upload.complete(parts)
        assert body(endpoint.boto3(), "data", "k") == data

    with gateway(cluster, tmp_path / "two", "--upload-timeout=3s") as endpoint:
        upload = Upload(endpoint.boto3(), "data", "abandoned")
        parts = [upload.part(1, data)]
        eventually(lambda: not list(tmp_path.glob("two/gateway-parts/*")))
        with refused(404, "NoSuchUpload"):
            upload.complete(parts)


def test_a_completion_and_a_copy_may_outlast_the_clients_read_timeout() -> None:
    with regrow.local_cluster(workers=1, coordinators=1, durable_rate="2MB/s") as cluster:
        s3, data = Endpoint.of(cluster).boto3(read_timeout=5), os.urandom(14 * MIB)
        upload = Upload(s3, "data", "k")
        parts, started = [upload.part(1, data)], time.monotonic()
        etag = upload.complete(parts)["ETag"]
        copied = s3.copy_object(CopySource="data/k", Bucket="data", Key="copy")
        assert time.monotonic() - started > 10, "or the timeout was never at stake"
        assert copied["CopyObjectResult"]["ETag"] == etag
        assert body(Endpoint.of(cluster).boto3(), "data", "copy", IfMatch=etag) == data
