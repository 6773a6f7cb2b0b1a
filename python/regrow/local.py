"""A whole cluster on this machine, which ends with the interpreter that started it."""

import atexit
import json
import os
import select
import signal
import subprocess
import tempfile
import tomllib
from collections.abc import Iterable
from pathlib import Path
from typing import Any, Self

from . import _binary, _interpreter
from .client import Client
from .errors import Failed
from .jobs import Job
from .recipes import LocalPath, Stage

# The keeper starts the cluster, and takes it down when its standard input ends: when its owner
# closes that or dies, even by SIGKILL. One process does both so that no death falls between them.
_KEEPER = """
regrow=$1 dir=$2 scratch=$3; shift 3
trap '' PIPE
XDG_STATE_HOME=$scratch "$regrow" up --detach --dir "$dir" "$@" </dev/null >"$scratch/up.log" 2>&1
echo $?
exec >/dev/null
while read -r _; do :; done
"$regrow" down --dir "$dir"
rm -rf -- "$scratch"
"""
_STOP_PATIENCE_S = 180
_COMMAND_PATIENCE_S = 600

_running: list["LocalCluster"] = []
"""Oldest first. The last is the default cluster."""
_config_before: str | None = None
"""What `REGROW_CONFIG` was before the first of them."""


class LocalCluster(Client):
    """A client that owns its cluster. See `local_cluster`."""

    def __init__(self, flags: list[str], dir: LocalPath | None = None) -> None:
        self.binary = _binary.find()
        """The `regrow` command, which every node runs."""
        scratch = Path(tempfile.mkdtemp(prefix="regrow-"))
        self.dir = Path(dir).absolute() if dir else scratch / "cluster"
        """The cluster's folder, with each node's disk and log."""
        self._owner = os.getpid()
        self._keeper = subprocess.Popen(
            ["/bin/sh", "-c", _KEEPER, "regrow-keeper", self.binary, self.dir, scratch, *flags],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.DEVNULL,
            bufsize=0,
            start_new_session=True,
        )
        _enlist(self)
        try:
            assert self._keeper.stdout
            with self._keeper.stdout as outcome:
                if outcome.readline() != b"0\n":
                    raise Failed((scratch / "up.log").read_text().strip())
            super().__init__(self.dir)
        except KeyboardInterrupt:
            self._release()
            raise
        except BaseException:
            self.close()
            raise

    @property
    def s3_options(self) -> dict[str, Any]:
        """The cluster's S3 endpoint and keys, for `S3FileSystem(**...)` or `storage_options`."""
        url = tomllib.loads((self.dir / "client.toml").read_text())["s3_endpoint"]
        secret = (self.dir / "token").read_text().strip()
        options = {"endpoint_url": url, "key": "regrow", "secret": secret}
        if url.startswith("https:"):
            options["client_kwargs"] = {"verify": str(self.dir / "tls" / "ca.pem")}
        return options

    def command(self, *arguments: LocalPath) -> str:
        """Runs `regrow ARGUMENTS` on this cluster, and gives what it prints."""
        done = subprocess.run(
            [self.binary, *arguments],
            env={**os.environ, "REGROW_CONFIG": str(self.config), "XDG_STATE_HOME": str(self.dir)},
            stdin=subprocess.DEVNULL,
            capture_output=True,
            text=True,
            timeout=_COMMAND_PATIENCE_S,
            check=False,
        )
        if done.returncode != 0:
            raise Failed(done.stderr.strip())
        return done.stdout

    def nodes(self) -> list[dict[str, Any]]:
        """Every node, as `regrow status --json` lists it: name, role, rack, pid, up and so on."""
        nodes: list[dict[str, Any]] = json.loads(self.command("status", "--json"))["nodes"]
        return nodes

    def kill(self, *names: str) -> None:
        """Kills the nodes or racks with these names, such as "worker-0" or "rack-1", by SIGKILL."""
        nodes = self.nodes()
        if unknown := set(names) - {node[key] for node in nodes for key in ("name", "rack")}:
            raise ValueError(f"the cluster has no node or rack called {min(unknown)}")
        for node in nodes:
            if node["pid"] and (node["name"] in names or node["rack"] in names):
                _kill(node["pid"])

    def heal(self) -> None:
        """Starts whichever nodes are not running, and returns once they have joined."""
        self.command("up", "--detach", "--dir", self.dir)

    def close(self) -> None:
        """Stops every node and removes the folder. In a forked child it does nothing."""
        if self._owner == os.getpid():
            self._release()
            self._keeper.wait(_STOP_PATIENCE_S)

    def _release(self) -> None:
        assert self._keeper.stdin
        self._keeper.stdin.close()
        if self in _running:
            _running.remove(self)
            _point_at_default()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()


def local_cluster(
    workers: int = 4,
    *,
    racks: int | None = None,
    coordinators: int | None = None,
    memory: int | str | None = None,
    slots: int | None = None,
    budget: str | None = None,
    durable_rate: str | None = None,
    runtime: Iterable[LocalPath] = (),
    dir: LocalPath | None = None,
    **flags: object,
) -> LocalCluster:
    """Starts a cluster of real processes, whose workers can run this interpreter.

    It is the default cluster, also of child processes, until it is closed: by `close`, at the end
    of a `with`, or when this interpreter ends in any way. Its files go with it, unless it
    has a `dir`.

    Every argument is a flag of `regrow up`: `worker_timeout="2s"` is `--worker-timeout 2s`.
    """
    flags |= {"workers": workers, "racks": racks, "coordinators": coordinators, "memory": memory}
    flags |= {"slots": slots, "budget": budget, "durable_rate": durable_rate}
    words = [
        f"--runtime={os.fspath(folder)}" for folder in [*_interpreter.for_local_cluster(), *runtime]
    ]
    for name, value in flags.items():
        flag = "--" + name.replace("_", "-")
        if value is not None and value is not False:
            words.append(flag if value is True else f"{flag}={value}")
    return LocalCluster(words, dir)


def default_client() -> Client:
    """The newest open `local_cluster`, or else a client of the cluster that `Client()` finds."""
    return _running[-1] if _running else Client()


def submit(*stages: Stage, name: str | None = None) -> Job:
    """Starts a job of these stages and all the stages that they read, on the default cluster."""
    return default_client().submit(*stages, name=name)


def _kill(pid: int) -> None:
    """Returns once the process is gone, so that `heal` does not take it for running."""
    try:
        process = os.pidfd_open(pid)
    except ProcessLookupError:
        return
    try:
        signal.pidfd_send_signal(process, signal.SIGKILL)
        gone = select.poll()
        gone.register(process)
        gone.poll(_STOP_PATIENCE_S * 1000)
    finally:
        os.close(process)


def _enlist(cluster: LocalCluster) -> None:
    global _config_before
    if not _running:
        _config_before = os.environ.get("REGROW_CONFIG")
    _running.append(cluster)
    _point_at_default()


def _point_at_default() -> None:
    config = str(_running[-1].dir / "client.toml") if _running else _config_before
    if config is None:
        os.environ.pop("REGROW_CONFIG", None)
    else:
        os.environ["REGROW_CONFIG"] = config


def _close_all() -> None:
    for cluster in _running[::-1]:
        cluster.close()


def _let_go_in_child() -> None:
    """A child that held a keeper's pipe open would keep the cluster alive after its owner."""
    for cluster in _running:
        assert cluster._keeper.stdin
        cluster._keeper.stdin.close()


atexit.register(_close_all)
os.register_at_fork(after_in_child=_let_go_in_child)
