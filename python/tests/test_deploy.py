"""The operator's guide, followed on a cluster that is started from the files in deploy/.

Each machine is a folder and a loopback address. Only those, and the size of a worker, are put in
place of what the files say.
"""

import json
import os
import re
import shlex
import shutil
import signal
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest
from asking import get
from watching import GUIDE, PATIENCE_S, ROOT, eventually, prometheus

from regrow import _binary

DEPLOY = ROOT / "deploy"
ROLES = {"c": "coordinator", "w": "worker", "d": "durable", "g": "gateway"}
MACHINES = ["g1", "w1", "w2", "c1", "c2", "c3", "d1"]
BLOCKS = "".join(re.findall(r"```sh\n(.*?)```", GUIDE, re.S)).replace("\\\n", "")
COMMANDS = [line.strip() for line in BLOCKS.splitlines() if line.strip().startswith("regrow ")]


class Fleet:
    def __init__(self, dir: Path) -> None:
        self.dir = dir
        self.running: dict[str, subprocess.Popen[bytes]] = {}
        self.commands_left = set(COMMANDS)

    def address(self, machine: str) -> str:
        number = [*MACHINES, "c4"].index(machine) + 100
        return f"127.{number}.{os.getpid() >> 8 & 255}.{os.getpid() & 255}"

    def on(self, machine: str, text: str) -> str:
        text = text.replace("/usr/local/bin/regrow", str(_binary.find()))
        text = re.sub(r"/(etc|var/lib)/regrow", rf"{self.dir / machine}\g<0>", text)
        text = re.sub(r"(\w+)\.lan", lambda found: self.address(found[1]), text)
        return text.replace("0.0.0.0", self.address(machine))

    def settings(self, machine: str) -> Path:
        return self.dir / machine / f"etc/regrow/{ROLES[machine[0]]}.toml"

    def install(self, machine: str) -> None:
        etc = self.settings(machine).parent
        shutil.copytree(self.dir / "pki" / self.address(machine), etc / "tls")
        shutil.copy(self.dir / "token", etc)
        text = (DEPLOY / "etc" / self.settings(machine).name).read_text()
        text = re.sub(r"(?m)^((?:name|rack|advertise) = .*)[a-z]1", rf"\g<1>{machine}", text)
        text = text.replace("44GiB", "128MiB").replace("slots = 16", "slots = 1")
        self.settings(machine).write_text(self.on(machine, text))
        (etc / "client.toml").write_text(self.on(machine, (DEPLOY / "etc/client.toml").read_text()))

    def start(self, *machines: str) -> None:
        for machine in machines:
            unit = (DEPLOY / f"systemd/regrow-{ROLES[machine[0]]}.service").read_text()
            lines = re.findall(r"(?m)^ExecStart(?:Pre)?=(.*)", self.on(machine, unit))
            *checks, node = [["setpriv", "--no-new-privs", *shlex.split(line)] for line in lines]
            for check in checks:
                subprocess.run(check, check=True)
            self.running[machine] = subprocess.Popen(node, cwd="/", env={}, start_new_session=True)

    def stop(self, *machines: str) -> None:
        """As the units do: SIGTERM to the node alone, and 30 s."""
        for machine in machines:
            self.running[machine].terminate()
            assert self.running[machine].wait(30) in (0, -signal.SIGTERM)
            del self.running[machine]

    def await_ready(self) -> None:
        for machine in self.running:
            http = re.search(r'http = "(.*)"', self.settings(machine).read_text())[1]
            url, ca = f"https://{http}/health/ready", self.dir / "pki/ca.pem"
            eventually(lambda url=url, ca=ca: get(url, ca=ca)[0] == 200, f"{machine} is ready")

    def shell(self, line: str) -> str:
        environment = {
            "PATH": f"{Path(_binary.find()).parent}:/usr/bin:/bin",
            "REGROW_CONFIG": self.on("c1", "/etc/regrow/client.toml"),
        }
        return subprocess.check_output(
            self.on("c1", line), shell=True, cwd=self.dir, env=environment, timeout=PATIENCE_S
        ).decode()

    def follow(self, words: str) -> str:
        """Runs the guide's command that ends with `words`, or else that has them."""
        lines = [line for line in COMMANDS if line.endswith(words)]
        line = (lines or [line for line in COMMANDS if words in line])[0]
        self.commands_left.discard(line)
        return self.shell(line)

    def status(self) -> dict:
        """Unlike other commands, `status` does not wait for a leader."""
        status: dict = {}

        def has_leader() -> bool:
            status.update(json.loads(self.shell("regrow status --json")))
            return status["serving"]

        eventually(has_leader, "there is a leader")
        return status

    def work(self, name: str) -> None:
        """Saves a file that is only in memory, and checks that earlier ones can still be read."""
        self.shell(f"regrow run --in /b/in --out /b/out/{name} -- sh -c 'sort {{in}} > {{out}}'")
        for path in self.outputs():
            assert self.shell(f"regrow cat {path}") == "a\nb\n"

    def outputs(self) -> list[str]:
        return [entry["path"] for entry in json.loads(self.shell("regrow ls /b/out/ --json"))]


@pytest.fixture
def fleet(tmp_path: Path) -> Iterator[Fleet]:
    fleet = Fleet(tmp_path)
    try:
        yield fleet
    finally:
        for process in fleet.running.values():
            process.kill()
            process.wait()


def test_systemd_finds_no_fault_with_the_units(tmp_path: Path) -> None:
    for unit in (DEPLOY / "systemd").iterdir():
        (tmp_path / unit.name).write_text(Fleet(tmp_path).on("c1", unit.read_text()))
    if not shutil.which("systemd-analyze"):
        pytest.skip("this machine has no systemd")
    command = ["systemd-analyze", "verify", *tmp_path.iterdir()]
    done = subprocess.run(command, capture_output=True, text=True)
    assert done.returncode == 0 and "regrow" not in done.stderr, done.stderr


def test_the_guide_can_be_followed_from_first_to_last(fleet: Fleet) -> None:
    for step in [install, watch, restart_in_turn, stop_and_restore, replace_nodes, move_storage]:
        step(fleet)
        fleet.await_ready()
        fleet.work(step.__name__)
    assert not fleet.commands_left


def install(fleet: Fleet) -> None:
    fleet.follow("token token")
    fleet.follow("certificates")
    for machine in MACHINES:
        fleet.install(machine)
        fleet.start(machine)
    fleet.follow("init")
    fleet.await_ready()
    fleet.follow("status")
    fleet.follow("budget 15m")
    fleet.shell("printf 'b\\na\\n' > in && regrow put in /b/in")
    nodes = {node["name"]: node for node in fleet.status()["nodes"]}
    for machine in [machine for machine in MACHINES if machine != "g1"]:
        assert nodes[machine]["up"] and nodes[machine]["pid"] == fleet.running[machine].pid
        assert nodes[machine]["http"].startswith(fleet.address(machine))


def watch(fleet: Fleet) -> None:
    fleet.follow("metrics-token")
    config = fleet.dir / "prometheus.yml"
    config.write_text(fleet.on("c1", (DEPLOY / "prometheus.yml").read_text()).replace("15s", "1s"))
    shutil.copy(DEPLOY / "alerts.yml", fleet.dir)
    shutil.copy(fleet.dir / "pki/ca.pem", fleet.dir)
    with prometheus(config, fleet.dir / "series") as server:
        server.sees(f"count(regrow_ready == 1) == {len(MACHINES)}")


def restart_in_turn(fleet: Fleet) -> None:
    assert "wire version" in fleet.follow("--version")
    nodes = [node for node in fleet.status()["nodes"] if node["role"] != "worker"]
    nodes.append({"name": "g1", "role": "gateway", "leader": False})
    for node in sorted(nodes, key=lambda node: (node["role"], node["leader"])):
        fleet.stop(node["name"])
        fleet.start(node["name"])
        fleet.await_ready()
    for worker in ["w1", "w2"]:
        fleet.follow("drain") if worker == "w1" else fleet.shell(f"regrow drain {worker}")
        assert fleet.running[worker].wait(PATIENCE_S) == 0, "systemd would start it again"
        fleet.start(worker)
        fleet.await_ready()
    fleet.work("after-draining")
    assert fleet.status()["totals"]["tasks_rebuilt"] == 0


def stop_and_restore(fleet: Fleet) -> None:
    """A full stop with a job under way, a backup, and the way back to that."""
    (fleet.dir / "job.toml").write_text("""[[stages]]
        name = "sums"
        command = ["sh", "-c", "seq {task} 3000000 | cksum > {out}"]
        tasks = 40
        output = "/b/sums"
    """)
    kept, job = fleet.outputs(), fleet.shell("regrow submit job.toml").strip()
    eventually(lambda: "part" in fleet.shell("regrow ls /b/sums/"), "the job is under way")
    fleet.stop(*MACHINES)
    disks = {machine: fleet.dir / machine / "var" for machine in ["c1", "c2", "c3", "d1"]}
    for machine, disk in disks.items():
        shutil.copytree(disk, fleet.dir / "backup" / machine)
    refuse_another_format(fleet)
    fleet.start(*MACHINES)
    fleet.shell(f"regrow job wait {job}")
    for task in [0, 39]:
        expected = fleet.shell(f"seq {task} 3000000 | cksum")
        assert fleet.shell(f"regrow cat /b/sums/part-{task:05}") == expected
    fleet.work("after-the-backup")
    fleet.shell("regrow rm -r /b/out && regrow rm /b/in")

    fleet.stop(*MACHINES)
    for machine, disk in disks.items():
        shutil.rmtree(disk)
        shutil.copytree(fleet.dir / "backup" / machine, disk)
    fleet.start(*MACHINES)
    fleet.follow("--verify")
    assert fleet.outputs() == kept


def refuse_another_format(fleet: Fleet) -> None:
    """The folder must be left as it was, so that the old binary can go on with it."""

    def contents() -> dict[Path, bytes]:
        return {file: file.read_bytes() for file in fleet.dir.glob("c1/var/**/*") if file.is_file()}

    own = re.search("regrow coordinator, .*catalog .*\n", fleet.shell("regrow --version"))[0]
    label = next(file for file, content in contents().items() if content == own.encode())
    label.write_text(re.sub(r"catalog \d+", "catalog 3", own))
    before = contents()
    fleet.start("c1")
    assert fleet.running["c1"].wait(PATIENCE_S) == 1
    assert contents() == before
    label.write_text(own)


def replace_nodes(fleet: Fleet) -> None:
    fleet.stop("c2")
    shutil.rmtree(fleet.dir / "c2/var")
    fleet.start("c2")
    fleet.await_ready()

    fleet.install("c4")
    fleet.start("c4")
    fleet.follow("members replace")
    fleet.stop("c3")
    for settings in fleet.dir.glob("*/etc/regrow/*.toml"):
        settings.write_text(settings.read_text().replace(fleet.address("c3"), fleet.address("c4")))

    fleet.running.pop("w2").kill()
    eventually(lambda: re.search(r"w2 .*DOWN", fleet.shell("regrow status")), "w2 is missed")
    fleet.shell("regrow drain w2")
    assert "w2" not in [node["name"] for node in fleet.status()["nodes"]]


def move_storage(fleet: Fleet) -> None:
    fleet.stop("w1", "d1")
    old = fleet.dir / "d1/var/lib/regrow/durable"
    shutil.copytree(old, old.with_name("moved"))
    shutil.rmtree(old)
    settings = fleet.settings("d1")
    settings.write_text(settings.read_text().replace("regrow/durable", "regrow/moved"))
    fleet.start("d1")
    fleet.await_ready()
    fleet.follow("--adopt")
    fleet.start("w1")
