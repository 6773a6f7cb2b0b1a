"""The dashboard in a real browser, on clusters of real processes."""

import json
import os
import re
import signal
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from itertools import combinations
from typing import Any
from urllib.parse import quote

import pytest
from dashboard_rig import ask, chromium, fetch, go, link, link_on, nodes, stage, submit, watched
from playwright.sync_api import Browser, Locator, Page, Route, expect

import regrow

ROUTES = ["cluster", "coordinators", "jobs", "job?id=1", "files", "file?path=/a/b"]
COPY = "cat {in} > {out}"


@pytest.fixture(scope="module")
def browser() -> Iterator[Browser]:
    with chromium() as browser:
        yield browser


def node(page: Page, name: str) -> Locator:
    return page.locator(f'.node[data-stage="{name}"]')


def sign_in(page: Page, token: str) -> None:
    page.get_by_label("Token").fill(token)
    page.get_by_role("button", name="Sign in").click()


def run_shuffle(cluster: regrow.LocalCluster, bucket: str) -> None:
    """Four uploads, dealt out to four parts of /BUCKET/out."""
    for index in range(4):
        cluster.put(f"/{bucket}/raw/{index}", b"%d\n" % index)
    deal = "for out in {out}; do cat {in} > $out; done"
    stages = [
        stage("deal", deal, ("one-to-one", f"/{bucket}/raw/"), outputs=4),
        stage("merge", COPY, ("shuffle", "deal"), output=f"/{bucket}/out"),
    ]
    submit(cluster, f"shuffle of {bucket}", stages, "--wait")


def test_the_figures_are_those_of_status_and_follow_it(browser: Browser) -> None:
    with (
        regrow.local_cluster(3, racks=2, coordinators=1, memory="256MiB") as cluster,
        watched(browser, link(cluster)) as page,
    ):
        expect(page.locator("#verdict")).to_be_visible()
        assert "token" not in page.url
        expect(page.locator("[data-tile=saving]")).to_contain_text("0 tasks saved")
        big = stage("big", "head -c 40M /dev/zero > {out}", output=["/data/big"])
        submit(cluster, "big", [big], "--wait")
        run_shuffle(cluster, "data")

        status = ask(cluster, "status")
        saved = status["totals"]["tasks_saved"]
        expect(page.locator("[data-tile=saving]")).to_contain_text(f"{saved} tasks saved")
        expect(page.locator("[data-tile=jobs] strong")).to_have_text("0")
        expect(page.locator("[data-tile=exposure]")).to_contain_text("of a budget of 10 min")
        expect(page.locator("#leader")).to_contain_text(f"epoch {status['epoch']}")
        expect(page.get_by_label("Exposure")).to_contain_text("shuffle of data")
        for rack, workers in [("rack-0", 2), ("rack-1", 1)]:
            shown = page.locator(f"[data-rack={rack}]")
            expect(shown.locator(".cell")).to_have_count(workers)
            expect(shown).to_contain_text(f"of {256 * workers} MiB")

        (holder,) = ask(cluster, "stat", "/data/big")["holders"]
        workers_now = nodes(cluster, "worker")
        (rack,) = [it["rack"] for it in workers_now if it["name"] == holder]
        used = sum(it["memory_used"] for it in workers_now if it["rack"] == rack) / 2**20
        assert used >= 40
        expect(page.locator(f"[data-rack={rack}]")).to_contain_text(f"{used:.1f} MiB of")


def test_a_killed_rack_shows_as_lost_files_and_then_as_their_rebuild(browser: Browser) -> None:
    # The survivors are paused below, so that the rebuild lasts for as long as the test looks at it.
    with regrow.local_cluster(4, racks=2, coordinators=1, slots=1, worker_timeout="10m") as cluster:
        path = "/data/out/part-00000"
        with watched(browser, link(cluster)) as page, ThreadPoolExecutor() as pool:
            run_shuffle(cluster, "data")
            workers = {worker["name"]: worker for worker in nodes(cluster, "worker")}
            rack = workers[ask(cluster, "stat", path)["holders"][0]]["rack"]
            go(page, f"#/file?path={path}")
            expect(node(page, "merge")).to_contain_text("● 4 in memory")
            expect(node(page, "/data/raw/*")).to_contain_text("■ 4 durable")
            expect(page.locator(".mapping")).to_have_text(["shuffle", "one-to-one"])

            cluster.kill(*(name for name, worker in workers.items() if worker["rack"] == rack))
            expect(page.locator("[data-fact=State]")).to_contain_text("✕ lost")
            parts = [
                ask(cluster, "stat", entry["path"]) for entry in ask(cluster, "ls", "/data/out/")
            ]
            lost = sum(not part["holders"] for part in parts)
            shown = node(page, "merge").locator("[data-place=lost]")
            expect(shown).to_have_attribute("data-files", str(lost))

            survivors = [worker["pid"] for worker in workers.values() if worker["rack"] != rack]
            try:
                for pid in survivors:
                    os.kill(pid, signal.SIGSTOP)
                reading = pool.submit(cluster.command, "cat", path)
                expect(node(page, "merge")).to_contain_text("↻ rebuilding 1 task")
                go(page, "#/")
                expect(page.locator("#verdict")).to_contain_text("2 of 4 workers down")
                expect(page.locator(f"[data-rack={rack}]")).to_contain_text("✕ down")
                expect(page.get_by_label("Lost files and rebuilds")).to_contain_text("↻ rebuilding")
            finally:
                for pid in survivors:
                    os.kill(pid, signal.SIGCONT)

            assert reading.result() == "0\n1\n2\n3\n"
            rebuilt = ask(cluster, "status")["totals"]["tasks_rebuilt"]
            expect(page.locator("[data-tile=rebuilds]")).to_contain_text(f"{rebuilt} task")
            go(page, f"#/file?path={path}")
            expect(page.locator("[data-fact=State]")).to_contain_text("● in memory")
            expect(node(page, "merge")).not_to_contain_text("rebuilding")


def test_no_data_is_given_for_a_missing_or_wrong_token(cluster: regrow.LocalCluster) -> None:
    origin, _, token = link(cluster).partition("#/?token=")
    forged = f"{'0' * 16}.{'0' * 64}"
    for_metrics = cluster.command("metrics-token").strip()
    for route in ROUTES:
        for wrong in [None, "", "short", token[:-1], token + "0", forged, for_metrics]:
            status, body = fetch(f"{origin}api/{route}", wrong)
            assert (status, body["kind"]) == (401, "unauthorized"), (route, wrong)
        assert fetch(f"{origin}api/{route}", token)[0] in (200, 404)
    assert fetch(f"{origin}api/cluster?token={token}", None)[0] == 401
    for malformed in ["job?id=x", "job", "file?path=..", "jobs?limit=-1", "file?path=%ff"]:
        assert fetch(f"{origin}api/{malformed}", token)[0] == 400


def test_a_shared_link_asks_for_a_token_and_then_leads_to_its_page(
    browser: Browser, cluster: regrow.LocalCluster, bucket: str
) -> None:
    cluster.put(f"/{bucket}/a", b"12345")
    origin, _, token = link(cluster).partition("#/?token=")
    with watched(browser, f"{origin}#/file?path=/{bucket}/a", refusals=True) as page:
        sign_in(page, "wrong" * 8)
        expect(page.locator("#refusal")).to_have_text("that is not a token of this cluster")
        expect(page.locator("main")).to_be_empty()
        sign_in(page, token)
        expect(page.locator("[data-fact=Size]").first).to_contain_text("5 B")

        page.get_by_role("button", name="Sign out").click()
        page.reload()
        expect(page.get_by_label("Token")).to_be_visible()


def test_a_scoped_token_sees_only_its_buckets_and_nothing_once_it_is_revoked(
    browser: Browser, cluster: regrow.LocalCluster, bucket: str
) -> None:
    cluster.put(f"/{bucket}/a", b"mine")
    run_shuffle(cluster, "secret")
    job = ask(cluster, "job", "ls")[-1]["id"]
    scoped = ask(cluster, "token", "create", "reader", "--read", bucket)
    origin = link(cluster).partition("#")[0]
    for route in ["cluster", "jobs", "files"]:
        status, body = fetch(f"{origin}api/{route}", scoped["token"])
        assert status == 200 and "secret" not in json.dumps(body), route

    with watched(browser, f"{origin}#/?token={scoped['token']}", refusals=True) as page:
        expect(page.locator(".cell")).to_have_count(2)
        for fragment in ["#/file?path=/secret/out/part-00000", f"#/job?id={job}"]:
            go(page, fragment)
            expect(page.locator("main h1")).to_have_text("This token may not see that")
            go(page, "#/files")
            expect(page.locator("main td a")).to_have_text([f"{bucket}/"])

        cluster.command("token", "revoke", scoped["id"])
        expect(page.locator("#refusal")).to_contain_text("revoked")
        expect(page.locator("main")).to_be_empty()
    assert {fetch(f"{origin}api/{route}", scoped["token"])[0] for route in ROUTES} == {401}


def test_markup_in_names_and_errors_is_only_text(
    browser: Browser, cluster: regrow.LocalCluster, bucket: str
) -> None:
    markup = "<img src=x onerror=alert(1)>\"'&amp;#?a=%41+b"
    cluster.put(f"/{bucket}/{markup}/{markup}", b"x")
    failing = stage("fails", "echo '<script>alert(1)</script>' >&2; exit 3")
    with pytest.raises(regrow.Failed):
        submit(cluster, markup, [failing], "--wait")

    with watched(browser, link(cluster)) as page:
        page.get_by_role("link", name="Files").click()
        for name in [f"{bucket}/", f"{markup}/", markup]:
            page.locator("td").get_by_role("link", name=name, exact=True).click()
        expect(page.locator(".node strong")).to_have_text(f"/{bucket}/{markup}/{markup}")
        assert page.locator("main img").count() == 0

        go(page, "#/jobs?state=failed")
        page.get_by_role("link", name=markup).click()
        expect(page.locator("main h1")).to_contain_text(markup)
        expect(page.locator(".callout.bad")).to_contain_text('task 0 of stage "fails"')
        expect(page.locator(".callout pre")).to_contain_text("<script>alert(1)</script>")
        assert page.locator("main img, main script").count() == 0


def test_a_long_lineage_is_drawn_in_order_and_no_stage_hides_another(
    browser: Browser, cluster: regrow.LocalCluster, bucket: str
) -> None:
    cluster.put(f"/{bucket}/side/a", b"")
    side = ("broadcast", f"/{bucket}/side/")
    stages = [stage("s0", COPY, side), stage("s1", COPY, side)]
    stages += [stage(f"s{n}", COPY, ("gather", f"s{n - 1}"), side) for n in range(2, 59)]
    last = [("gather", "s58"), ("one-to-one", "s0"), ("gather", "s30")]
    submit(
        cluster, "long", [*stages, stage("s59", COPY, *last, output=[f"/{bucket}/out"])], "--wait"
    )

    with watched(browser, link(cluster), color_scheme="dark") as page:
        page.get_by_label("Go to a path").fill(f"/{bucket}/out")
        page.keyboard.press("Enter")
        expect(page.locator(".node")).to_have_count(61)
        expect(node(page, "s59")).to_be_in_viewport()
        measure = "all => all.map(it => [it.dataset.stage, it.getBoundingClientRect().toJSON()])"
        boxes = dict(page.locator(".node").evaluate_all(measure))
        assert all(boxes[f"s{n}"]["bottom"] < boxes[f"s{n + 1}"]["top"] for n in range(1, 59))
        for a, b in combinations(boxes.values(), 2):
            assert abs(a["x"] - b["x"]) >= a["width"] or abs(a["y"] - b["y"]) >= a["height"]

        page.locator('.strip a[title^="s7:"]').click()
        page.reload()
        expect(page.locator(".details h3")).to_have_text("s7")
        expect(node(page, "s7")).to_be_in_viewport()


def test_every_job_and_file_is_reached_by_paging(
    browser: Browser, cluster: regrow.LocalCluster, bucket: str
) -> None:
    many = stage("many", "touch {out}", outputs=250, output=f"/{bucket}/parts")
    submit(cluster, "many", [many], "--wait")
    for _ in range(60):
        submit(cluster, "small", [stage("one", "touch {out}")], "--wait")
    ids = [str(job["id"]) for job in reversed(ask(cluster, "job", "ls"))]

    with watched(browser, link(cluster)) as page:
        go(page, "#/jobs")
        expect(page.locator("td:first-child")).to_have_text(ids[:50])
        page.get_by_role("link", name="Older").click()
        expect(page.locator("td:first-child")).to_have_text(ids[50:])

        go(page, f"#/files?prefix={quote(f'/{bucket}/parts/')}")
        expect(page.locator("td a")).to_have_count(200)
        page.get_by_role("link", name="Next").click()
        expect(page.locator("td a")).to_have_count(50)


def test_four_hundred_workers_fit_the_page(browser: Browser, cluster: regrow.LocalCluster) -> None:
    """Only the drawing is at stake here, so one real worker's line is repeated."""

    def multiply(route: Route) -> None:
        answer: Any = route.fetch().json()
        real = answer["workers"][0]
        answer["workers"] = [{**real, "name": f"w{n}", "rack": f"r{n % 10}"} for n in range(400)]
        route.fulfill(json=answer)

    with watched(browser, link(cluster)) as page:
        page.route("**/api/cluster", multiply)
        expect(page.locator(".cell")).to_have_count(400)
        expect(page.locator(".cell").last).to_be_in_viewport()
        page.get_by_role("link", name="r3", exact=True).click()
        expect(page.get_by_label("Workers").locator("tbody tr")).to_have_count(40)
        page.unroute_all(behavior="ignoreErrors")


def test_it_is_served_over_tls_when_the_cluster_is(browser: Browser) -> None:
    with regrow.local_cluster(1, coordinators=1, tls=True) as cluster:
        assert link(cluster).startswith("https://")
        # The browser does not know the cluster's own authority.
        with watched(browser, link(cluster), ignore_https_errors=True) as page:
            expect(page.locator(".cell")).to_have_count(1)


def test_it_outlives_the_leader_and_says_when_it_is_stale(browser: Browser) -> None:
    with regrow.local_cluster(1, coordinators=3) as cluster:
        serving, other, leader = sorted(nodes(cluster, "coordinator"), key=lambda it: it["leader"])
        with watched(browser, link_on(cluster, serving), refusals=True) as page:
            expect(page.locator("#leader")).to_contain_text(f"{leader['name']} leads")
            cluster.kill(leader["name"])
            heirs = re.compile(f"({serving['name']}|{other['name']}) leads")
            expect(page.locator("#leader")).to_contain_text(heirs)
            expect(page.locator("#verdict")).to_contain_text("1 of 3 coordinators down")

            cluster.kill(other["name"])
            expect(page.locator("#pulse")).to_have_text("No leader")
            expect(page.locator("#notice")).to_contain_text(re.compile(r"What you see is .* old"))

            expect(page.locator("#notice")).to_contain_text(re.compile("is down.*is down"))

            cluster.heal()
            expect(page.locator("#pulse")).to_contain_text("Live")
            expect(page.locator("#verdict")).not_to_contain_text("down")
            expect(page.locator("#notice")).to_be_empty()

            cluster.kill(serving["name"])
            expect(page.locator("#notice")).to_contain_text("This coordinator does not answer")
            expect(page.locator("#notice a")).to_have_count(2)
