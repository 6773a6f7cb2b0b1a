"""What the tests of the S3 endpoint share: its clients, and files that only lineage protects."""

import http.client
import json
import os
import subprocess
import sys
import tomllib
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

import boto3
import botocore.config
import pytest
from botocore.auth import S3SigV4Auth
from botocore.awsrequest import AWSRequest
from botocore.credentials import Credentials
from botocore.exceptions import ClientError
from waiting import eventually

import regrow

MIB = 1 << 20
REGION = "us-east-1"
LONG_OPERATIONS = "CompleteMultipartUpload", "CopyObject"


@dataclass(frozen=True)
class Endpoint:
    url: str
    access_key: str
    secret_key: str
    ca_file: str | None = None

    @classmethod
    def of(cls, cluster: regrow.LocalCluster) -> "Endpoint":
        url = tomllib.loads((cluster.dir / "client.toml").read_text())["s3_endpoint"]
        ca_file = str(cluster.dir / "tls/ca.pem") if url.startswith("https") else None
        return cls(url, "regrow", (cluster.dir / "token").read_text().strip(), ca_file)

    def boto3(self, tries: int = 1, **config: Any) -> Any:
        """By default it does not retry, so that a test sees every failure."""
        client = boto3.session.Session().client(
            "s3",
            endpoint_url=self.url,
            aws_access_key_id=self.access_key,
            aws_secret_access_key=self.secret_key,
            region_name=REGION,
            verify=self.ca_file,
            config=botocore.config.Config(
                retries={"total_max_attempts": tries, "mode": "standard"}, **config
            ),
        )
        for operation in LONG_OPERATIONS:
            client.meta.events.register(f"before-parse.s3.{operation}", note_status_sent)
        return client

    def aws(self, *arguments: str | Path, stdin: bytes = b"") -> subprocess.CompletedProcess[bytes]:
        environment = {name: value for name, value in os.environ.items() if name[:4] != "AWS_"}
        environment |= {
            "AWS_ENDPOINT_URL": self.url,
            "AWS_ACCESS_KEY_ID": self.access_key,
            "AWS_SECRET_ACCESS_KEY": self.secret_key,
            "AWS_CONFIG_FILE": os.devnull,
            "AWS_EC2_METADATA_DISABLED": "true",
        }
        command = [sys.executable, "-m", "awscli", *arguments]
        return subprocess.run(
            command, env=environment, input=stdin, capture_output=True, timeout=120, check=False
        )

    def begin(self, method: str, path: str, headers: dict[str, str]) -> http.client.HTTPConnection:
        """Sends the head of a signed request, and leaves its body to the caller."""
        request = AWSRequest(method, self.url + path, headers)
        request.context["client_config"] = botocore.config.Config(
            s3={"payload_signing_enabled": False}
        )
        signer = S3SigV4Auth(Credentials(self.access_key, self.secret_key), "s3", REGION)
        signer.payload = lambda _: headers.get("x-amz-content-sha256", "UNSIGNED-PAYLOAD")
        signer.add_auth(request)
        connection = http.client.HTTPConnection(urlsplit(self.url).netloc, timeout=100)
        connection.putrequest(method, path, skip_accept_encoding=True)
        for name, value in request.headers.items():
            connection.putheader(name, value)
        connection.endheaders()
        return connection


def note_status_sent(response_dict: Any, customized_response_dict: Any, **_: Any) -> None:
    """Runs before botocore turns a 200 that ends in an error into a 500."""
    customized_response_dict["StatusSent"] = response_dict["status_code"]


@contextmanager
def refused(status: int, code: str | None = None) -> Iterator[None]:
    with pytest.raises(ClientError) as caught:
        yield
    answer = caught.value.response
    # On a slow machine, a long operation has sent a 200 before it fails.
    if not (code and answer.get("StatusSent") == 200):
        assert answer["ResponseMetadata"]["HTTPStatusCode"] == status, answer
    assert code in (None, answer["Error"]["Code"]), answer


def body(s3: Any, bucket: str, key: str, **options: Any) -> bytes:
    data: bytes = s3.get_object(Bucket=bucket, Key=key, **options)["Body"].read()
    return data


def keys(s3: Any, bucket: str, **options: Any) -> list[str]:
    pages = s3.get_paginator("list_objects_v2").paginate(Bucket=bucket, **options)
    return [item["Key"] for page in pages for item in page.get("Contents", [])]


class Upload:
    """One multipart upload, through boto3."""

    def __init__(self, s3: Any, bucket: str, key: str) -> None:
        self.s3 = s3
        self.id = s3.create_multipart_upload(Bucket=bucket, Key=key)["UploadId"]
        self.at = {"Bucket": bucket, "Key": key, "UploadId": self.id}

    def part(self, number: int, data: bytes) -> dict[str, Any]:
        answer = self.s3.upload_part(PartNumber=number, Body=data, **self.at)
        return {"PartNumber": number, "ETag": answer["ETag"]}

    def complete(self, parts: list[dict[str, Any]], **options: Any) -> Any:
        return self.s3.complete_multipart_upload(
            MultipartUpload={"Parts": parts}, **self.at, **options
        )


def stat(cluster: regrow.LocalCluster, path: str) -> Any:
    return json.loads(cluster.command("stat", "--json", path))


def save_by_lineage(cluster: regrow.LocalCluster, script: str, output: str, *inputs: str) -> None:
    """Spare bandwidth soon makes a lasting file durable, but not one that ends with its job."""
    endless = {"name": "endless", "command": ["sleep", "1h"], "no_lineage": True}
    stage = {
        "name": "make",
        "command": ["sh", "-c", script],
        "inputs": [{"files": [path], "map": "broadcast"} for path in inputs],
        "output": [output],
        "keep": "until-job-ends",
    }
    job_file = cluster.dir / "job.json"
    job_file.write_text(json.dumps({"stages": [endless, stage]}))
    cluster.command("submit", job_file)
    eventually(lambda: cluster.ls(output))
    assert not stat(cluster, output)["durable"]
