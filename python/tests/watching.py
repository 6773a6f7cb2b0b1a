"""What the tests of the operator's guide share: its text, and the real Prometheus."""

import json
import socket
import subprocess
import urllib.parse
from collections.abc import Iterator
from contextlib import contextmanager
from functools import partial
from pathlib import Path
from typing import Any

import waiting
from asking import get

ROOT = Path(__file__).parents[2]
GUIDE = (ROOT / "docs/operations.md").read_text()
PATIENCE_S = 120
eventually = partial(waiting.eventually, patience_s=PATIENCE_S, period_s=0.1)


class Prometheus:
    def __init__(self, address: str) -> None:
        self.url = f"http://{address}"

    def query(self, expression: str) -> list[dict[str, Any]]:
        status, text = get(f"{self.url}/api/v1/query?query={urllib.parse.quote(expression)}")
        assert status == 200, text
        return json.loads(text)["data"]["result"]

    def sees(self, expression: str) -> None:
        eventually(lambda: self.query(expression), expression)


@contextmanager
def prometheus(config: Path, scratch: Path) -> Iterator[Prometheus]:
    # Nothing else binds or connects from this address, so its free port stays free.
    with socket.create_server(("127.0.77.19", 0)) as spare:
        address = "{}:{}".format(*spare.getsockname())
    flags = [f"--config.file={config}", f"--storage.tsdb.path={scratch}", "--log.level=warn"]
    process = subprocess.Popen(["prometheus", f"--web.listen-address={address}", *flags])
    try:
        server = Prometheus(address)
        eventually(lambda: get(f"{server.url}/-/ready")[0] == 200, "Prometheus is ready")
        yield server
    finally:
        process.kill()
        process.wait()
