"""Makes the calls that `regrow-check record` asks for, with boto3 or with the `regrow` package.

Each connection to the socket on standard input is one call. A message is a line of JSON and then
`length` bytes. It judges nothing: it only says what the library gave.
"""

import base64
import ctypes
import functools
import hashlib
import json
import os
import random
import signal
import socket
import struct
import sys
import threading
import traceback

import regrow
from regrow.fsspec import RegrowFileSystem

VIA, CONFIG, ENDPOINT, AUTHORITY = sys.argv[1:]
PATIENCE_S = 4
PR_SET_PDEATHSIG = 1
MASK = 2**64 - 1


def mix(value):
    value = (value + 0x9E3779B97F4A7C15) & MASK
    value = ((value ^ value >> 30) * 0xBF58476D1CE4E5B9) & MASK
    value = ((value ^ value >> 27) * 0x94D049BB133111EB) & MASK
    return value ^ value >> 31


def blob(seed, size):
    """As `Blob::bytes`, within one chunk."""
    run = 4 if seed % 4 == 0 else 1
    words = [seed] + [mix(seed + index // run) for index in range(1, (size + 7) // 8)]
    return struct.pack(f"<{len(words)}Q", *words)[:size]


def operate(main, outputs, salt, size_max, task):
    """As regrow-check-operator."""
    inputs = []
    for path in main:
        data = path.read_bytes()
        inputs.append((int.from_bytes(data[:8], "little"), len(data)))
        assert blob(*inputs[-1]) == data, f"{path} holds wrong bytes"
    for output, path in enumerate(outputs):
        seed = mix(mix(salt) ^ (task << 32 | output))
        for other, size in inputs:
            seed = mix(mix(seed ^ other) ^ size)
        path.write_bytes(blob(seed, max(8, size_max - mix(seed) % (size_max // 2 + 1))))


def operate_with_side(main, side, outputs, salt, size_max, task):
    operate(main + side, outputs, salt, size_max, task)


class AbandonedError(ValueError):
    """A write that was meant to come to nothing."""


class Package:
    """The `regrow` package and its filesystem."""

    def __init__(self, token, remote):
        options = {"token": token, "remote": remote, "patience_s": PATIENCE_S}
        self.client = regrow.Client(CONFIG, **options)
        self.files = RegrowFileSystem(config=CONFIG, skip_instance_cache=True, **options)

    def put(self, data, path, only_if=None):
        if only_if is None and random.random() < 0.5:
            info = self.client.put(path, data)
            return {"digest": info.digest, "size": info.size}
        with random.choice([self.client, self.files]).open(path, "xb" if only_if else "wb") as file:
            file.write(data[: len(data) // 2])
            file.write(data[len(data) // 2 :])
        return {"head": list(data[:8]), "size": len(data)}

    def spoil(self, data, path):
        with random.choice([self.client, self.files]).open(path, "wb") as file:
            file.write(data)
            raise AbandonedError

    def remove(self, path):
        self.client.rm(path)

    def stat(self, path):
        info = self.client.stat(path)
        return {"digest": info.digest, "size": info.size}

    def list(self, path):
        return {"entries": self.client.ls(path)}

    def read(self, path, start, end):
        """Yields which file it is, and then its bytes."""
        way = random.randrange(4)
        if way < 2:
            data = self.client.read(path) if way else self.files.cat_file(path)
            yield {"head": list(data[:8]), "size": len(data)}
            yield bytes(data[start:end])
            return
        with (self.client if way == 2 else self.files).open(path, "rb") as file:
            try:
                head = file.read(8)
            except FileNotFoundError as error:
                # The path was there, but for a file that is gone, and nothing says which that was.
                raise regrow.TryAgain(str(error)) from None
            size = file.seek(0, os.SEEK_END)
            yield {"head": list(head), "size": size}
            file.seek(min(start, size))
            yield file.read(min(end, size) - min(start, size))

    def submit(self, plan):
        stages = []
        for number, it in enumerate(plan["stages"]):
            mapping = it["mapping"].lower().replace("-", "_").replace("onetoone", "one_to_one")
            inputs = [getattr(regrow, mapping)(stages[-1] if stages else plan["source"])]
            inputs += [] if it["side"] is None else [regrow.broadcast(stages[it["side"]])]
            decorate = regrow.recipe(python="/usr/bin/python3", no_lineage=it["no_lineage"])
            stage = decorate(operate if it["side"] is None else operate_with_side).stage(
                *inputs,
                name=str(number),
                tasks=it["tasks"],
                outputs=it["outputs"],
                output=f"{plan['folder']}/{number:02}" if it["is_named"] else None,
                params={"salt": it["salt"], "size_max": it["size_max"]},
            )
            stages.append(stage)
        return {"job": self.client.submit(stages[-1], name=plan["folder"]).id}

    @staticmethod
    def kind_of(error):
        kinds = {
            regrow.TryAgain: "TryAgain",
            FileNotFoundError: "NotFound",
            FileExistsError: "Exists",
            PermissionError: "Unauthorized",
            ValueError: "Invalid",
        }
        return next((kind for of, kind in kinds.items() if isinstance(error, of)), "Failed")


class S3:
    """boto3, without retries, so that each answer is that of one request."""

    def __init__(self, token, _remote):
        self.client = boto3.client(
            "s3",
            endpoint_url=ENDPOINT,
            verify=AUTHORITY or None,
            region_name="us-east-1",
            aws_access_key_id=token.partition(".")[0],
            aws_secret_access_key=token,
            config=botocore.config.Config(
                retries={"total_max_attempts": 1},
                connect_timeout=PATIENCE_S,
                read_timeout=PATIENCE_S * 3,
                max_pool_connections=32,
                proxies={},
                s3={"addressing_style": "path"},
            ),
        )

    @staticmethod
    def key(path):
        return dict(zip(("Bucket", "Key"), path[1:].split("/", 1), strict=True))

    @staticmethod
    def describe(answer, size):
        return {"digest": answer["ETag"].strip('"').removesuffix("-1"), "size": size}

    @staticmethod
    def condition(only_if):
        if only_if is None:
            return {}
        return {"IfNoneMatch": "*"} if only_if == "absent" else {"IfMatch": f'"{only_if}-1"'}

    def put(self, data, path, only_if=None):
        key, condition = self.key(path), self.condition(only_if)
        if random.random() < 0.6:
            return self.describe(self.client.put_object(Body=data, **key, **condition), len(data))
        upload, parts = self.upload_parts(data, key)
        answer = self.client.complete_multipart_upload(
            MultipartUpload={"Parts": parts}, **upload, **condition
        )
        return self.describe(answer, len(data))

    def upload_parts(self, data, key):
        upload = {"UploadId": self.client.create_multipart_upload(**key)["UploadId"], **key}
        cuts = [0, *sorted(random.sample(range(1, len(data)), random.randrange(3))), len(data)]
        parts = []
        for number in range(len(cuts) - 1, 0, -1):
            body = data[cuts[number - 1] : cuts[number]]
            answer = self.client.upload_part(PartNumber=number, Body=body, **upload)
            parts.insert(0, {"PartNumber": number, "ETag": answer["ETag"]})
        return upload, parts

    def copy(self, path, source, size, only_if=None):
        answer = self.client.copy_object(
            CopySource=self.key(source), **self.key(path), **self.condition(only_if)
        )
        return self.describe(answer["CopyObjectResult"], size)

    def spoil(self, data, path):
        if random.random() < 0.5:
            self.client.abort_multipart_upload(**self.upload_parts(data, self.key(path))[0])
            raise AbandonedError
        wrong = base64.b64encode(hashlib.md5(data[1:]).digest()).decode()
        self.client.put_object(Body=data, ContentMD5=wrong, **self.key(path))

    def remove(self, path):
        self.client.delete_object(**self.key(path))

    def stat(self, path):
        answer = self.client.head_object(**self.key(path))
        return self.describe(answer, answer["ContentLength"])

    def list(self, path):
        bucket, prefix = self.key(path).values()
        answer = self.client.list_objects_v2(Bucket=bucket, Prefix=prefix)
        if answer["IsTruncated"]:
            raise ConnectionError("several pages are no snapshot")
        found = answer.get("Contents", [])
        return {"entries": [(f"/{bucket}/{it['Key']}", it["Size"]) for it in found]}

    def read(self, path, start, end):
        ranged = {} if (start, end) == (0, MASK) else {"Range": f"bytes={start}-{end - 1}"}
        answer = self.client.get_object(**self.key(path), **ranged)
        size = answer["ContentRange"].split("/")[1] if ranged else answer["ContentLength"]
        yield self.describe(answer, int(size))
        yield answer["Body"].read()

    @staticmethod
    def kind_of(error):
        errors = botocore.exceptions
        if isinstance(error, errors.ClientError):
            return S3_KINDS.get(error.response["Error"].get("Code"), "Failed")
        if isinstance(error, AbandonedError):
            return "Invalid"
        broken = (errors.ConnectionError, errors.HTTPClientError, errors.IncompleteReadError)
        unfinished = (ConnectionError, urllib3.exceptions.HTTPError)
        return "TryAgain" if isinstance(error, broken + unfinished) else "Failed"


# What docs/s3.md allows. The answer to a HEAD has only a number.
S3_KINDS = {
    code: kind
    for kind, codes in {
        "NotFound": "404 NoSuchKey",
        "Exists": "KeyExists PreconditionFailed",
        "Unauthorized": "403 AccessDenied InvalidAccessKeyId",
        "Invalid": "BadDigest",
        "TryAgain": "503 ServiceUnavailable SlowDown RequestTimeout NoSuchUpload InvalidPart",
    }.items()
    for code in codes.split()
}
if VIA == "s3":
    import boto3
    import botocore.config
    import botocore.exceptions
    import urllib3

Library = S3 if VIA == "s3" else Package
library_for = functools.lru_cache(maxsize=64)(Library)


def serve(connection, stream, library, request):
    def reply(fields, data=b""):
        connection.sendall(json.dumps({**fields, "length": len(data)}).encode() + b"\n" + data)

    with connection, stream:
        try:
            verb, arguments = request["verb"], request["arguments"]
            data = [stream.read(request["length"])] if request["length"] else []
            if data and len(data[0]) < request["length"]:
                return
            answer = getattr(library, verb)(*data, **arguments)
            if verb == "read":
                reply(next(answer))
                stream.readline()
                reply({}, next(answer))
                answer.close()
            else:
                reply(answer or {})
        except Exception as error:
            kind = library.kind_of(error)
            message = traceback.format_exc() if kind == "Failed" else repr(error)
            reply({"error": {"kind": kind, "message": message}})


def main():
    listener, prctl = socket.socket(fileno=0), ctypes.CDLL(None).prctl
    signal.signal(signal.SIGCHLD, signal.SIG_IGN)
    while True:
        connection, _ = listener.accept()
        stream = connection.makefile("rb")
        request = json.loads(stream.readline())
        library = library_for(request["token"], VIA != "s3" and random.random() < 0.5)
        call = (connection, stream, library, request)
        # A child uses the client that it inherits, while its parent's threads are in mid-call.
        if VIA == "s3" or request["verb"] == "submit" or random.random() > 0.03:
            threading.Thread(target=serve, args=call, daemon=True).start()
        elif os.fork() == 0:
            try:
                prctl(PR_SET_PDEATHSIG, int(signal.SIGKILL))
                serve(*call)
            finally:
                os._exit(0)
        else:
            stream.close()
            connection.close()


main()
