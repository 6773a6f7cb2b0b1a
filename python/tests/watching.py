"""Asks nodes' HTTP ports, and runs the real Prometheus."""

import json
import socket
import ssl
import subprocess
import time
import urllib.error
import urllib.parse
import urllib.request
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

ROOT = Path(__file__).parents[2]
GUIDE = (ROOT / "docs/operations.md").read_text()
PATIENCE_S = 120


def eventually(what: str, has_happened: Callable[[], object]) -> None:
    deadline = time.monotonic() + PATIENCE_S
    while not has_happened():
        assert time.monotonic() < deadline, f"it never happened that {what}"
        time.sleep(0.1)


def get(url: str, token: str | None = None, ca: Path | None = None) -> tuple[int, str]:
    """The status and the text of the answer. The status is 0 if there is none."""
    headers = {"Authorization": f"Bearer {token}"} if token is not None else {}
    https = urllib.request.HTTPSHandler(
        context=ssl.create_default_context(cafile=ca) if ca else None
    )
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), https)
    try:
        with opener.open(urllib.request.Request(url, headers=headers), timeout=30) as answer:
            return answer.status, answer.read().decode()
    except urllib.error.HTTPError as refusal:
        return refusal.code, refusal.read().decode()
    except OSError as error:
        return 0, str(error)


class Prometheus:
    def __init__(self, address: str) -> None:
        self.url = f"http://{address}"

    def query(self, expression: str) -> list[dict[str, Any]]:
        status, text = get(f"{self.url}/api/v1/query?query={urllib.parse.quote(expression)}")
        assert status == 200, text
        return json.loads(text)["data"]["result"]

    def sees(self, expression: str) -> None:
        eventually(expression, lambda: self.query(expression))


@contextmanager
def prometheus(config: Path, scratch: Path) -> Iterator[Prometheus]:
    # Nothing else binds or connects from this address, so its free port stays free.
    with socket.create_server(("127.0.77.9", 0)) as spare:
        address = "{}:{}".format(*spare.getsockname())
    flags = [f"--config.file={config}", f"--storage.tsdb.path={scratch}", "--log.level=warn"]
    process = subprocess.Popen(["prometheus", f"--web.listen-address={address}", *flags])
    try:
        server = Prometheus(address)
        eventually("Prometheus is ready", lambda: get(f"{server.url}/-/ready")[0] == 200)
        yield server
    finally:
        process.kill()
        process.wait()
