"""Who the S3 endpoint lets in, on a cluster with TLS."""

import io
import json
import os
from collections.abc import Iterator
from dataclasses import replace
from typing import Any

import botocore
import pytest
import s3fs
from botocore.exceptions import SSLError
from s3_support import MIB, Endpoint, Upload, body, keys, refused

import regrow


@pytest.fixture(scope="module")
def cluster() -> Iterator[regrow.LocalCluster]:
    with regrow.local_cluster(workers=1, coordinators=1, memory="256MiB", tls=True) as cluster:
        for bucket in "raw", "clean", "secret":
            cluster.put(f"/{bucket}/k", bucket.encode())
        yield cluster


def scoped(cluster: regrow.LocalCluster, *rights: str) -> Endpoint:
    made = json.loads(cluster.command("token", "create", "--json", "test", *rights))["s3"]
    return replace(Endpoint.of(cluster), **made)


def assert_cannot_read(s3: Any, bucket: str) -> None:
    for key in "k", "absent", "folder/":
        for read in s3.get_object, s3.head_object:
            with refused(403):
                read(Bucket=bucket, Key=key)
    with refused(403):
        keys(s3, bucket)
    with refused(403):
        s3.list_multipart_uploads(Bucket=bucket)
    with refused(403):
        s3.copy_object(CopySource=f"{bucket}/k", Bucket="clean", Key="stolen")


def assert_cannot_write(s3: Any, bucket: str) -> None:
    for key in "new", "folder/":
        for write in s3.put_object, s3.delete_object:
            with refused(403):
                write(Bucket=bucket, Key=key)
    with refused(403):
        Upload(s3, bucket, "new")
    with refused(403):
        s3.delete_objects(Bucket=bucket, Delete={"Objects": [{"Key": "k"}]})
    for change in s3.create_bucket, s3.delete_bucket:
        with refused(403):
            change(Bucket=bucket)


def test_it_speaks_only_tls_and_takes_boto3s_trailing_checksums(
    cluster: regrow.LocalCluster, bucket: str
) -> None:
    endpoint, data = Endpoint.of(cluster), os.urandom(20 * MIB)
    s3, encodings = endpoint.boto3(), set()
    s3.meta.events.register(
        "before-send", lambda request, **_: encodings.add(request.headers.get("Content-Encoding"))
    )
    s3.upload_fileobj(io.BytesIO(data), bucket, "parts")
    for name, size in [("empty", 0), ("small", 9), ("large", 3 * MIB)]:
        s3.put_object(Bucket=bucket, Key=name, Body=data[:size])
        assert body(s3, bucket, name) == data[:size]
    assert body(s3, bucket, "parts") == data and b"aws-chunked" in encodings
    assert s3fs.S3FileSystem(**cluster.s3_options).cat("raw/k") == b"raw"
    with pytest.raises(SSLError):
        replace(endpoint, ca_file=None).boto3().list_buckets()
    with refused(400):
        replace(endpoint, url=endpoint.url.replace("https", "http")).boto3().list_buckets()


def test_a_missing_or_wrong_key_is_refused(cluster: regrow.LocalCluster) -> None:
    endpoint, reader = Endpoint.of(cluster), scoped(cluster, "--read=raw")
    metrics = cluster.command("metrics-token").strip()
    for s3 in [
        endpoint.boto3(signature_version=botocore.UNSIGNED),
        replace(endpoint, secret_key="wrong").boto3(),
        replace(endpoint, access_key="nobody").boto3(),
        replace(endpoint, secret_key=reader.secret_key).boto3(),
        replace(endpoint, access_key="metrics", secret_key=metrics).boto3(),
    ]:
        assert_cannot_read(s3, "raw")
        assert_cannot_write(s3, "raw")
        with refused(403):
            s3.list_buckets()


def test_a_refused_writer_that_is_still_sending_hears_why(cluster: regrow.LocalCluster) -> None:
    endpoint = Endpoint.of(cluster)
    for status, signer in (409, endpoint), (403, replace(endpoint, secret_key="wrong")):
        s3 = signer.boto3()
        s3.meta.events.register(
            "before-sign", lambda request, **_: request.headers.__delitem__("Expect")
        )
        with refused(status):
            s3.put_object(Bucket="raw", Key="k", Body=bytes(16 * MIB))


def test_a_scoped_key_has_its_tokens_rights_until_that_is_revoked(
    cluster: regrow.LocalCluster,
) -> None:
    endpoint = scoped(cluster, "--read=raw,clean", "--write=clean")
    s3 = endpoint.boto3()
    assert [bucket["Name"] for bucket in s3.list_buckets()["Buckets"]] == ["clean", "raw"]
    s3.copy_object(CopySource="raw/k", Bucket="clean", Key="copy")
    assert body(s3, "clean", "copy") == b"raw"
    assert_cannot_write(s3, "raw")
    assert_cannot_read(s3, "secret")
    assert_cannot_write(s3, "secret")
    upload = Upload(s3, "clean", "unfinished")
    parts = [upload.part(1, b"part")]
    with refused(403):
        s3.upload_part_copy(CopySource="secret/k", PartNumber=2, **upload.at)

    cluster.command("token", "revoke", endpoint.access_key)
    assert_cannot_read(s3, "raw")
    assert_cannot_write(s3, "clean")
    with refused(403):
        upload.part(2, b"more")
    with refused(403):
        upload.complete(parts)
    assert keys(Endpoint.of(cluster).boto3(), "clean") == ["copy", "k"]


def test_a_key_that_may_only_write_can_put_and_delete(
    cluster: regrow.LocalCluster, bucket: str
) -> None:
    s3 = scoped(cluster, f"--write={bucket}").boto3()
    s3.put_object(Bucket=bucket, Key="k", Body=b"dropped off")
    upload = Upload(s3, bucket, "parts")
    upload.complete([upload.part(1, b"part")])
    with refused(403):
        body(s3, bucket, "k")
    with refused(403):
        keys(s3, bucket)
    s3.delete_object(Bucket=bucket, Key="k")
    assert keys(Endpoint.of(cluster).boto3(), bucket) == ["parts"]
