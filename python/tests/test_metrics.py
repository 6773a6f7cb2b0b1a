"""Metrics, health checks and logs, as Prometheus and its tools see them."""

import json
import os
import re
import shutil
import signal
import subprocess
from pathlib import Path

import pytest
from asking import get
from prometheus_client.parser import text_string_to_metric_families
from watching import GUIDE, ROOT, eventually, prometheus

import regrow

ALERTS = (ROOT / "deploy/alerts.yml").read_text()
JOB = """
[[stages]]
name = "numbers"
command = ["sh", "-c", "seq {task} 50000 > {out}"]
tasks = 16
output = "/b/numbers"
"""


def token_of(cluster: regrow.LocalCluster) -> str:
    return cluster.command("metrics-token").strip()


def urls(cluster: regrow.LocalCluster) -> dict[str, str]:
    return {node["name"]: f"http://{node['http']}" for node in cluster.nodes()}


def run_job(cluster: regrow.LocalCluster, scratch: Path) -> None:
    (scratch / "job.toml").write_text(JOB)
    cluster.command("submit", scratch / "job.toml", "--wait")


def becomes(url: str, token: str, status: int, reason: str) -> None:
    def is_so() -> bool:
        answer = get(f"{url}/health/ready", token)
        return answer[0] == status and reason in answer[1]

    eventually(is_so, f"{url} gives {status} and {reason!r}")
    assert get(f"{url}/health/ready") == (status, "")
    assert get(f"{url}/health/live") == (200, "")
    assert f"\nregrow_ready {int(status == 200)}" in get(f"{url}/metrics", token)[1]


def test_every_node_refuses_a_missing_or_wrong_token(cluster: regrow.LocalCluster) -> None:
    token, own = token_of(cluster), (cluster.dir / "token").read_text().strip()
    for url in urls(cluster).values():
        for wrong in [None, "", "wrong", token[:-1], token + "0", "metrics." + "0" * 64]:
            status, text = get(f"{url}/metrics", wrong)
            assert status == 401 and "regrow_" not in text
        assert get(f"{url}/health", "wrong")[0] == 401
        becomes(url, token, 200, "ready")
        assert get(f"{url}/metrics", own)[0] == 200


def test_the_metrics_token_opens_nothing_else(cluster: regrow.LocalCluster, tmp_path: Path) -> None:
    cluster.put("/secret/file", b"secret")
    config = cluster.config.read_text().replace('/token"', '/metrics-token"')
    assert (cluster.dir / "metrics-token").read_text().strip() == token_of(cluster)
    (tmp_path / "client.toml").write_text(config)
    for line in ["ls /", "cat /secret/file", "status", "metrics-token"]:
        environment = {"REGROW_CONFIG": str(tmp_path / "client.toml")}
        done = subprocess.run([cluster.binary, *line.split()], env=environment, capture_output=True)
        assert (done.returncode, done.stdout) == (1, b""), done
        assert b"token" in done.stderr
    assert get(f"{urls(cluster)['coordinator-0']}/api/jobs", token_of(cluster))[0] == 401


def test_the_alerts_and_the_guide_name_the_metrics_that_exist(cluster: regrow.LocalCluster) -> None:
    names = set()
    for url in urls(cluster).values():
        text = get(f"{url}/metrics", token_of(cluster))[1]
        subprocess.run(["promtool", "check", "metrics"], input=text.encode(), check=True)
        for family in text_string_to_metric_families(text):
            names.add(family.name + ("_total" if family.type == "counter" else ""))
    subprocess.run(["promtool", "check", "rules", ROOT / "deploy/alerts.yml"], check=True)
    assert set(re.findall(r"\b(?:regrow|process)_\w+", ALERTS)) <= names

    table = GUIDE.split("### Metrics")[1].split("###")[0]
    cells = [row.split("|")[2] for row in table.splitlines() if row.startswith("| ")][1:]
    described = {f"regrow_{name}" for name in re.findall(r"`(\w+)`", "".join(cells))}
    assert described == {name for name in names if name.startswith("regrow_")}
    assert re.findall(r"alert: (\w+)", ALERTS) == re.findall(r"^\| `(Regrow\w+)`", GUIDE, re.M)


def test_prometheus_scrapes_every_node_and_sees_a_rack_die_and_regrow(tmp_path: Path) -> None:
    with (
        regrow.local_cluster(4, racks=2, slots=1, memory="128MiB", tls=True) as cluster,
        prometheus(cluster.dir / "prometheus.yml", tmp_path / "data") as server,
    ):
        server.sees(f"count(regrow_ready == 1) == {len(cluster.nodes())}")
        server.sees("sum(regrow_raft_leader) == 1 and count(regrow_rack_workers == 2) == 2")
        # This machine's disk is not the cluster's doing.
        calm = 'absent(ALERTS{alertname!="RegrowDiskFilling"})'
        server.sees(calm)

        # Not the leader's rack, since its counters would go with it.
        leader = next(node for node in cluster.nodes() if node["leader"])
        rack = "rack-1" if leader["rack"] == "rack-0" else "rack-0"
        run_job(cluster, tmp_path)
        server.sees("regrow_tasks_saved_total == 16 and regrow_saved_bytes_total > 4e6")
        server.sees("0 < regrow_exposure_seconds < regrow_budget_seconds")
        server.sees(f'regrow_rack_memory_used_bytes{{rack="{rack}"}} > 0')
        server.sees('sum(regrow_worker_attempts_ended_total{outcome="succeeded"}) >= 16')

        cluster.kill(rack)
        server.sees(f'regrow_rack_memory_used_bytes{{rack="{rack}"}} == 0')
        server.sees("regrow_workers_lost_total == 2 and regrow_lost_files > 0")
        server.sees("regrow_lost_files == regrow_files_lost_total")
        server.sees(f'ALERTS{{alertname="RegrowRackDown", rack="{rack}"}}')
        server.sees('count(ALERTS{alertname="RegrowNodeDown"}) == 3')
        server.sees('ALERTS{alertname="RegrowNoSpareCoordinator"}')

        for task in range(16):
            expected = "".join(f"{number}\n" for number in range(task, 50001))
            assert cluster.command("cat", f"/b/numbers/part-{task:05}") == expected
        server.sees(
            "regrow_lost_files == 0 and regrow_tasks_rebuilt_total == regrow_files_lost_total"
        )
        server.sees("sum(regrow_worker_served_bytes_total) > 4e6")
        server.sees('regrow_request_duration_seconds_count{request="open", outcome="ok"} >= 16')

        cluster.command("up", "--dir", cluster.dir, "--detach")
        server.sees(calm)


def test_without_a_majority_only_durable_storage_is_ready() -> None:
    with regrow.local_cluster(1, slots=1, memory="64MiB") as cluster:
        token, url, nodes = token_of(cluster), urls(cluster), cluster.nodes()
        coordinators = [node for node in nodes if node["role"] == "coordinator"]
        follower = next(node for node in coordinators if not node["leader"])
        others = [node for node in coordinators if node is not follower]
        for node in others:
            os.kill(node["pid"], signal.SIGSTOP)
        becomes(url[follower["name"]], token, 503, "neither follows a leader")
        becomes(url["worker-0"], token, 503, "no session")
        becomes(url["gateway"], token, 503, "leader")
        becomes(url["durable"], token, 200, "ready")

        os.kill(follower["pid"], signal.SIGKILL)
        eventually(lambda: get(url[follower["name"]])[0] == 0, "it is gone")
        config = cluster.dir / "nodes" / follower["name"] / "config.toml"
        restarted = subprocess.Popen([cluster.binary, "coordinator", "--config", config])
        try:
            becomes(url[follower["name"]], token, 503, "waiting for")
            for node in others:
                os.kill(node["pid"], signal.SIGCONT)
            for each in url.values():
                becomes(each, token, 200, "ready")
        finally:
            restarted.kill()
            restarted.wait()


def test_a_worker_is_not_ready_while_its_storage_is_another(tmp_path: Path) -> None:
    with regrow.local_cluster(1, coordinators=1, slots=1, memory="64MiB") as cluster:
        token, worker = token_of(cluster), urls(cluster)["worker-0"]
        becomes(worker, token, 200, "ready")
        buckets = cluster.dir / "nodes/durable/data/buckets"
        cluster.kill("durable")
        shutil.move(buckets, tmp_path / "away")
        cluster.command("up", "--dir", cluster.dir, "--detach")
        with pytest.raises(regrow.Failed, match="not this cluster's"):
            cluster.command("--patience", "2s", "put", __file__, "/b/refused")
        becomes(worker, token, 503, "not this cluster's")

        cluster.kill("durable")
        shutil.rmtree(buckets)
        shutil.move(tmp_path / "away", buckets)
        cluster.command("up", "--dir", cluster.dir, "--detach")
        becomes(worker, token, 200, "ready")


def test_durable_storage_is_not_ready_while_its_disk_is_full(
    cluster: regrow.LocalCluster, tmp_path: Path
) -> None:
    host = f"127.78.{os.getpid() >> 8 & 255}.{os.getpid() & 255}"
    script = f"""mount -t tmpfs -o size=4m small {tmp_path} && exec {cluster.binary} durable \
        --dir {tmp_path} --token-file {cluster.dir}/token --listen {host}:7480 --http {host}:9480"""
    service = subprocess.Popen(["unshare", "--map-root-user", "--mount", "sh", "-c", script])
    try:
        url, token = f"http://{host}:9480", token_of(cluster)
        becomes(url, token, 200, "ready")
        filler = Path(f"/proc/{service.pid}/root{tmp_path}/filler")
        filler.write_bytes(bytes(4 << 20))
        becomes(url, token, 503, "disk is full")
        filler.unlink()
        becomes(url, token, 200, "ready")
    finally:
        service.kill()
        service.wait()


def test_json_logs_name_their_node_and_hold_no_token_however_much_they_say(
    monkeypatch: pytest.MonkeyPatch, tmp_path: Path
) -> None:
    monkeypatch.setenv("REGROW_LOG_FORMAT", "json")
    monkeypatch.setenv("REGROW_LOG", "trace")
    with regrow.local_cluster(2, coordinators=1, slots=1, memory="64MiB") as cluster:
        nodes, tokens = cluster.nodes(), [token_of(cluster), (cluster.dir / "token").read_text()]
        cluster.put("/b/in", b"bytes")
        cluster.command("run", "--in", "/b/in", "--out", "/b/out", "--", "cp", "{in}", "{out}")
        for url in urls(cluster).values():
            assert all(get(f"{url}/metrics", token.strip())[0] == 200 for token in tokens)
        cluster.kill("worker-1")
        log = cluster.dir / "nodes/coordinator-0/log"
        eventually(lambda: "a worker was lost" in log.read_text(), "the loss is logged")
        cluster.command("down", "--dir", cluster.dir)

        events = []
        for node in nodes:
            text = (cluster.dir / "nodes" / node["name"] / "log").read_text()
            assert text and not any(token.strip()[-32:] in text for token in tokens)
            for event in map(json.loads, text.splitlines()):
                assert (event["node"], event["role"]) == (node["name"], node["role"])
                events.append(event)
        lost = next(event for event in events if event.get("message") == "a worker was lost")
        assert (lost["level"], lost["worker"]) == ("warn", "worker-1")
        assert isinstance(lost["files_lost"], int)


def test_a_node_whose_http_port_is_taken_says_so_in_json(
    cluster: regrow.LocalCluster, tmp_path: Path
) -> None:
    worker = next(node for node in cluster.nodes() if node["role"] == "worker")
    config = cluster.dir / "nodes" / worker["name"] / "config.toml"
    line = [
        "worker",
        "--config",
        config,
        "--name",
        "twin",
        "--dir",
        tmp_path,
        "--log-format",
        "json",
    ]
    done = subprocess.run([cluster.binary, *line], capture_output=True, timeout=120)
    last = json.loads(done.stderr.splitlines()[-1])
    assert (done.returncode, last["node"], last["level"]) == (1, "twin", "error")
    assert f"cannot listen for HTTP on {worker['http']}" in last["error"]
