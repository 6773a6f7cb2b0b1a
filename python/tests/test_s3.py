"""The S3 endpoint's operations, through boto3."""

import base64
import hashlib
import io
import json
import os
import re
import urllib.error
import urllib.request
import zlib
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta
from typing import Any

import pytest
from boto3.s3.transfer import TransferConfig
from botocore.exceptions import ClientError
from s3_support import MIB, Endpoint, Upload, body, keys, refused
from waiting import eventually

import regrow


@pytest.fixture(scope="module")
def endpoint(cluster: regrow.LocalCluster) -> Endpoint:
    return Endpoint.of(cluster)


@pytest.fixture(scope="module")
def s3(endpoint: Endpoint) -> Any:
    return endpoint.boto3(max_pool_connections=16)


@pytest.mark.parametrize("size", [0, 1, MIB, MIB + 1, 5 * MIB + 3])
def test_a_key_is_a_path_and_has_one_etag_everywhere(
    cluster: regrow.LocalCluster, s3: Any, bucket: str, size: int
) -> None:
    data = os.urandom(size)
    etag = s3.put_object(Bucket=bucket, Key="a/b", Body=data)["ETag"]
    got, head = s3.get_object(Bucket=bucket, Key="a/b"), s3.head_object(Bucket=bucket, Key="a/b")
    [listed] = s3.list_objects_v2(Bucket=bucket)["Contents"]

    assert got["Body"].read() == data
    assert bytes(cluster.read(f"/{bucket}/a/b")) == data and cluster.stat(f"/{bucket}/a/b").durable
    assert got["ETag"] == head["ETag"] == listed["ETag"] == etag
    assert not re.fullmatch('"[0-9a-f]{32}"', etag), "clients would take it for an MD5"
    assert head["ContentLength"] == listed["Size"] == size
    assert got["LastModified"] == head["LastModified"] == listed["LastModified"]
    assert abs(head["LastModified"] - datetime.now(UTC)) < timedelta(minutes=10)


def test_ranges_and_conditions_on_a_read(s3: Any, bucket: str) -> None:
    data = os.urandom(3 * MIB)
    etag = s3.put_object(Bucket=bucket, Key="k", Body=data)["ETag"]
    for asked, expected in [
        ("0-0", data[:1]),
        (f"5-{2 * MIB}", data[5 : 2 * MIB + 1]),
        (f"{MIB}-", data[MIB:]),
        ("-8", data[-8:]),
        (f"-{9 * MIB}", data),
        (f"7-{9 * MIB}", data[7:]),
    ]:
        assert body(s3, bucket, "k", Range=f"bytes={asked}", IfMatch=etag) == expected
    tail = s3.get_object(Bucket=bucket, Key="k", Range="bytes=-8")
    assert tail["ContentRange"] == f"bytes {3 * MIB - 8}-{3 * MIB - 1}/{3 * MIB}"
    assert tail["ResponseMetadata"]["HTTPStatusCode"] == 206

    hour = timedelta(hours=1)
    for read in s3.get_object, s3.head_object:
        for status, option in [
            (416, {"Range": f"bytes={3 * MIB}-"}),
            (412, {"IfMatch": '"other"'}),
            (412, {"IfUnmodifiedSince": datetime.now(UTC) - hour}),
            (304, {"IfNoneMatch": etag}),
            (304, {"IfModifiedSince": tail["LastModified"]}),
        ]:
            with refused(status):
                read(Bucket=bucket, Key="k", **option)
    with refused(404, "NoSuchKey"):
        body(s3, bucket, "k2")
    with refused(404, "NoSuchBucket"):
        body(s3, "no-such-bucket", "k")


def test_a_put_over_a_key_is_refused_until_the_bucket_allows_it(
    cluster: regrow.LocalCluster, s3: Any, bucket: str
) -> None:
    first = s3.put_object(Bucket=bucket, Key="k", Body=b"first", IfNoneMatch="*")["ETag"]
    for data in b"first", b"second", os.urandom(8 * MIB):
        with refused(409, "KeyExists"):
            s3.put_object(Bucket=bucket, Key="k", Body=data)
    with refused(409, "KeyExists"):
        s3.put_object(Bucket=bucket, Key="k", Body=b"second", IfMatch=first)
    with refused(409, "KeyExists"):
        Upload(s3, bucket, "k")
    assert body(s3, bucket, "k") == b"first"

    cluster.command("bucket", "set", bucket, "--overwrite", "allow")
    s3.create_bucket(Bucket=bucket)
    assert {"name": bucket, "overwrite": "allow"} in json.loads(
        cluster.command("bucket", "ls", "--json")
    )
    s3.put_object(Bucket=bucket, Key="k", Body=b"second", IfMatch=first)
    for condition in {"IfMatch": first}, {"IfNoneMatch": "*"}, {"IfMatch": '"foreign"'}:
        with refused(412, "PreconditionFailed"):
            s3.put_object(Bucket=bucket, Key="k", Body=b"third", **condition)
    with refused(404, "NoSuchKey"):
        s3.put_object(Bucket=bucket, Key="other", Body=b"third", IfMatch=first)
    assert body(s3, bucket, "k") == b"second"
    cluster.put(f"/{bucket}/k", b"from the client library")
    assert body(s3, bucket, "k") == b"from the client library"

    cluster.command("bucket", "set", bucket, "--overwrite", "refuse")
    with refused(409, "KeyExists"):
        s3.put_object(Bucket=bucket, Key="k", Body=b"fourth")


def test_racing_conditional_writes_lose_no_update(
    cluster: regrow.LocalCluster, s3: Any, bucket: str
) -> None:
    cluster.command("bucket", "set", bucket, "--overwrite", "allow")

    def wins(value: int, **condition: str) -> bool:
        try:
            s3.put_object(Bucket=bucket, Key="counter", Body=b"%d" % value, **condition)
        except ClientError as error:
            assert error.response["Error"]["Code"] == "PreconditionFailed"
            return False
        return True

    def add_one(_: int) -> None:
        while True:
            got = s3.get_object(Bucket=bucket, Key="counter")
            if wins(int(got["Body"].read()) + 1, IfMatch=got["ETag"]):
                return

    with ThreadPoolExecutor(6) as pool:
        assert sum(pool.map(lambda _: wins(0, IfNoneMatch="*"), range(12))) == 1
        list(pool.map(add_one, range(30)))
    assert body(s3, bucket, "counter") == b"30"


def test_a_get_that_races_overwrites_gives_one_of_the_values_at_the_first_try(
    cluster: regrow.LocalCluster, s3: Any, bucket: str
) -> None:
    cluster.command("bucket", "set", bucket, "--overwrite", "allow")
    values = [b"%d" % number * 100 for number in range(1000)]
    cluster.put(f"/{bucket}/k", values[0])
    with ThreadPoolExecutor(1) as writer, ThreadPoolExecutor(4) as readers:
        writes = writer.submit(lambda: [cluster.put(f"/{bucket}/k", value) for value in values])

        def read_all_the_while(_: int) -> set[bytes]:
            return {body(s3, bucket, "k") for _ in iter(writes.done, True)}

        seen = set().union(*readers.map(read_all_the_while, range(4)))
    assert len(writes.result()) == len(values) and len(seen) > 1 and seen <= set(values)


@pytest.mark.parametrize("size", [10, 2 * MIB])
def test_a_retry_of_a_put_whose_answer_was_lost_succeeds(
    endpoint: Endpoint, s3: Any, bucket: str, size: int
) -> None:
    deaf, data = endpoint.boto3(tries=3), os.urandom(size)
    deaf.meta.events.register_first(
        "needs-retry.s3.PutObject", lambda attempts, **_: 0 if attempts == 1 else None
    )
    assert deaf.put_object(Bucket=bucket, Key="k", Body=data)["ResponseMetadata"]["RetryAttempts"]
    with refused(409, "KeyExists"):
        deaf.put_object(Bucket=bucket, Key="k", Body=os.urandom(size))
    assert body(s3, bucket, "k") == data


@pytest.mark.parametrize("size", [100, 3 * MIB])
def test_a_flawed_body_is_never_saved(endpoint: Endpoint, s3: Any, bucket: str, size: int) -> None:
    data = os.urandom(size)
    s3.create_bucket(Bucket=bucket)

    def encode(digest: bytes) -> str:
        return base64.b64encode(digest).decode()

    def put(key: str, sent: bytes, headers: dict[str, str], length: int | None = None) -> int:
        headers = headers | {"content-length": str(length or len(sent))}
        connection = endpoint.begin("PUT", f"/{bucket}/{key}", headers)
        connection.send(sent)
        if length:
            connection.sock.shutdown(1)
        return connection.getresponse().status

    def chunked(sent: bytes, checksum_of: bytes) -> bytes:
        checksum = encode(zlib.crc32(checksum_of).to_bytes(4)).encode()
        return b"%x\r\n%b\r\n0\r\nx-amz-checksum-crc32:%b\r\n\r\n" % (len(sent), sent, checksum)

    trailing = {
        "content-encoding": "aws-chunked",
        "x-amz-content-sha256": "STREAMING-UNSIGNED-PAYLOAD-TRAILER",
        "x-amz-decoded-content-length": str(size),
        "x-amz-trailer": "x-amz-checksum-crc32",
    }
    assert put("cut", data[:-1], {}, length=size) == 400
    assert put("md5", data, {"content-md5": encode(hashlib.md5(b"other").digest())}) == 400
    assert put("sha", data, {"x-amz-content-sha256": hashlib.sha256(b"other").hexdigest()}) == 400
    assert put("crc", chunked(data, b"other"), trailing) == 400
    assert put("short", chunked(data[:-1], data[:-1]), trailing) == 400
    assert put("no-trailer", b"%x\r\n%b\r\n0\r\n\r\n" % (size, data), trailing) == 400
    assert keys(s3, bucket) == []

    assert put("md5", data, {"content-md5": encode(hashlib.md5(data).digest())}) == 200
    assert put("crc", chunked(data, data), trailing) == 200
    assert body(s3, bucket, "md5") == body(s3, bucket, "crc") == data


@pytest.mark.parametrize("version", ["list_objects", "list_objects_v2"])
def test_listings_page_through_odd_keys_folders_and_markers(
    s3: Any, bucket: str, version: str
) -> None:
    names = [
        "a b+c%20&<d>",
        "a/1",
        "a/2",
        "a/deep/3",
        "a0",
        "empty/",
        "k=v/é😀?#",
        "z",
        "z/",
        "z/1",
    ]
    for name in names:
        s3.put_object(Bucket=bucket, Key=name, Body=b"" if name[-1] == "/" else name.encode())
    s3.put_object(Bucket=bucket, Key="z/")

    def listed(**options: Any) -> list[str]:
        found = []
        for page in s3.get_paginator(version).paginate(Bucket=bucket, **options):
            items = [item["Key"] for item in page.get("Contents", [])]
            items += [f"[{item['Prefix']}]" for item in page.get("CommonPrefixes", [])]
            assert 0 < len(items) <= options["MaxKeys"]
            found += sorted(items, key=lambda item: item.strip("[]"))
        return found

    after = "Marker" if version == "list_objects" else "StartAfter"
    for size in 1, 2, 1000:
        assert listed(MaxKeys=size) == names
        top = [names[0], "[a/]", "a0", "[empty/]", "[k=v/]", "z", "[z/]"]
        assert listed(MaxKeys=size, Delimiter="/") == top
        assert listed(MaxKeys=size, Delimiter="/", **{after: "a/"}) == top[2:]
        assert listed(MaxKeys=size, Delimiter="/", Prefix="a/") == ["a/1", "a/2", "[a/deep/]"]
        assert listed(MaxKeys=size, Delimiter="/", Prefix="z/") == ["z/", "z/1"]
        assert listed(MaxKeys=size, Delimiter="=", Prefix="k") == ["[k=]"]
    for name in names:
        assert body(s3, bucket, name) == (b"" if name[-1] == "/" else name.encode())
    for no_path in "a//b", "../x", "a/./b":
        with refused(400, "InvalidArgument"):
            s3.put_object(Bucket=bucket, Key=no_path, Body=b"")
    with refused(404):
        s3.head_object(Bucket=bucket, Key="a/")


def test_a_jobs_outputs_are_listed_read_and_deleted_by_the_thousand(
    cluster: regrow.LocalCluster, s3: Any, bucket: str
) -> None:
    script = 'for out in "$@"; do echo {task} > "$out"; done'
    stage = {"name": "s", "command": ["sh", "-c", script, "sh", "{out}"], "tasks": 3}
    job_file = cluster.dir / f"{bucket}.json"
    job_file.write_text(
        json.dumps({"stages": [stage | {"outputs": 400, "output": f"/{bucket}/d/"}]})
    )
    cluster.command("submit", "--wait", job_file)

    parts = keys(s3, bucket)
    assert parts == [f"d/part-{task:05}-{out:05}" for task in range(3) for out in range(400)]
    assert s3.list_objects_v2(Bucket=bucket, Delimiter="/")["CommonPrefixes"] == [{"Prefix": "d/"}]
    assert body(s3, bucket, parts[-1]) == b"2\n"
    for batch in parts[:1000], [*parts[1000:], "absent"]:
        answer = s3.delete_objects(Bucket=bucket, Delete={"Objects": [{"Key": k} for k in batch]})
        assert [item["Key"] for item in answer["Deleted"]] == batch
    assert keys(s3, bucket) == []


def test_a_bucket_lives_from_its_creation_until_its_removal(s3: Any, bucket: str) -> None:
    def is_listed() -> bool:
        return bucket in [item["Name"] for item in s3.list_buckets()["Buckets"]]

    for ask in s3.head_bucket, s3.list_objects_v2, s3.delete_bucket, s3.get_bucket_location:
        with refused(404):
            ask(Bucket=bucket)
    s3.create_bucket(Bucket=bucket)
    assert is_listed() and s3.get_bucket_location(Bucket=bucket)["LocationConstraint"] is None
    for key in "file", "folder/":
        s3.put_object(Bucket=bucket, Key=key)
        with refused(409, "BucketNotEmpty"):
            s3.delete_bucket(Bucket=bucket)
        s3.delete_object(Bucket=bucket, Key=key)
        s3.delete_object(Bucket=bucket, Key=key)
    s3.delete_bucket(Bucket=bucket)
    assert not is_listed()
    s3.put_object(Bucket=bucket, Key="appears")
    assert is_listed()


def test_parts_come_in_any_order_and_again_and_only_those_chosen_count(
    cluster: regrow.LocalCluster, s3: Any, bucket: str
) -> None:
    data = {number: os.urandom(MIB + number) for number in (9, 2, 5, 1)}
    upload = Upload(s3, bucket, "k")
    stale = upload.part(2, b"stale")
    with ThreadPoolExecutor(4) as pool:
        nine, two, _, one = pool.map(upload.part, data, data.values())
    pages = s3.get_paginator("list_parts").paginate(MaxParts=3, **upload.at)
    assert [part["PartNumber"] for page in pages for part in page["Parts"]] == [1, 2, 5, 9]
    assert [it["Key"] for it in s3.list_multipart_uploads(Bucket=bucket)["Uploads"]] == ["k"]
    with refused(404):
        s3.head_object(Bucket=bucket, Key="k")
    with refused(400, "InvalidPart"):
        upload.complete([one, stale])
    with refused(400, "InvalidPartOrder"):
        upload.complete([two, one])

    etag = upload.complete([one, two, nine])["ETag"]
    assert upload.complete([one, two, nine])["ETag"] == etag, "the first answer may be lost"
    assert body(s3, bucket, "k", IfMatch=etag) == data[1] + data[2] + data[9]
    with refused(404, "NoSuchUpload"):
        upload.complete([one])

    aborted = Upload(s3, bucket, "aborted")
    part = aborted.part(1, b"x")
    s3.abort_multipart_upload(**aborted.at)
    with refused(404, "NoSuchUpload"):
        aborted.complete([part])
    assert "Uploads" not in s3.list_multipart_uploads(Bucket=bucket)
    eventually(lambda: not list(cluster.dir.glob("nodes/gateway/data/gateway-parts/*")))


def test_of_two_uploads_to_one_key_only_the_first_to_complete_is_saved(
    s3: Any, bucket: str
) -> None:
    first, second = Upload(s3, bucket, "k"), Upload(s3, bucket, "k")
    late = second.part(1, b"second")
    first.complete([first.part(1, b"first")], IfNoneMatch="*")
    with refused(412, "PreconditionFailed"):
        second.complete([late], IfNoneMatch="*")
    with refused(409, "KeyExists"):
        second.complete([late])
    assert body(s3, bucket, "k") == b"first"
    s3.abort_multipart_upload(**second.at)


def test_managed_transfers_and_copies_whole_and_in_parts(s3: Any, bucket: str) -> None:
    data, back = os.urandom(12 * MIB), io.BytesIO()
    in_parts = TransferConfig(multipart_threshold=5 * MIB, multipart_chunksize=5 * MIB)
    s3.upload_fileobj(io.BytesIO(data), bucket, "a b+é", Config=in_parts)
    source = {"Bucket": bucket, "Key": "a b+é"}
    s3.copy(source, bucket, "parts", Config=in_parts)
    copied = s3.copy_object(CopySource=source, Bucket=f"{bucket}-2", Key="whole")
    s3.download_fileobj(bucket, "parts", back, Config=in_parts)

    assert back.getvalue() == body(s3, f"{bucket}-2", "whole") == data
    assert copied["CopyObjectResult"]["ETag"] == s3.head_object(**source)["ETag"]
    with refused(409, "KeyExists"):
        s3.copy_object(CopySource=source, Bucket=bucket, Key="parts")
    with refused(412):
        s3.copy_object(CopySource=source, Bucket=bucket, Key="x", CopySourceIfMatch='"other"')
    with refused(404, "NoSuchKey"):
        s3.copy_object(CopySource=f"{bucket}/absent", Bucket=bucket, Key="x")


@pytest.mark.parametrize("signature", ["s3", "s3v4"])
def test_a_presigned_url_does_what_was_signed_and_no_more(
    endpoint: Endpoint, bucket: str, signature: str
) -> None:
    signer = endpoint.boto3(signature_version=signature)

    def url(operation: str, key: str, life: int = 600) -> str:
        return str(signer.generate_presigned_url(operation, {"Bucket": bucket, "Key": key}, life))

    def fetch(url: str, data: bytes | None = None, **headers: str) -> bytes | int:
        method, headers = "GET" if data is None else "PUT", headers | {"content-type": ""}
        try:
            request = urllib.request.Request(url, data, headers, method=method)
            with urllib.request.urlopen(request) as answer:
                return bytes(answer.read())
        except urllib.error.HTTPError as error:
            return error.code

    assert fetch(url("put_object", "k"), b"secret") == b""
    assert fetch(url("get_object", "k")) == b"secret"
    assert fetch(url("get_object", "j").replace("/j?", "/k?")) == 403
    assert fetch(url("put_object", "j"), b"", **{"x-amz-copy-source": f"{bucket}/k"}) == 403
    brief = url("get_object", "k", life=1)
    eventually(lambda: fetch(brief) == 403)


def test_what_cannot_be_honoured_is_refused_rather_than_ignored(s3: Any, bucket: str) -> None:
    s3.put_object(Bucket=bucket, Key="k", Body=b"kept")
    with refused(501):
        s3.put_object(Bucket=bucket, Key="j", Body=b"x", ServerSideEncryption="AES256")
    with refused(501):
        s3.delete_object(Bucket=bucket, Key="k", IfMatch='"other"')
    with refused(404, "NoSuchVersion"):
        s3.delete_object(Bucket=bucket, Key="k", VersionId="7")
    assert keys(s3, bucket) == ["k"]
