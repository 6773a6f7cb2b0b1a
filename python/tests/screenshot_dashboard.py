"""Remakes docs/dashboard.png: `./dev pytest python/tests/screenshot_dashboard.py`.

It runs pipelines, kills a rack, and puts the overview above a lineage that is being regrown.
"""

import base64
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from dashboard_rig import ask, chromium, go, link, stage, submit, watched
from playwright.sync_api import Browser, expect

import regrow

PICTURE = Path(__file__).parents[2] / "docs/dashboard.png"
WIDTH = 1400


def work(rounds: int, size: str) -> str:
    """Hashes for a while, and writes bytes that depend on its inputs and do not compress."""
    return (
        f"key=$( (cat {{in}}; head -c {rounds}0M /dev/zero) | md5sum | cut -c1-32);"
        " for out in {out};"
        f" do head -c {size} /dev/zero | openssl enc -aes-128-ctr -K $key -iv $key > $out; done"
    )


def report() -> list[Any]:
    kept = {"output": "/sales/clean"}
    return [
        stage("parse", work(3, "1M"), ("one-to-one", "/sales/orders/"), outputs=12),
        stage("clean", work(9, "16M"), ("shuffle", "parse"), **kept),
        stage("prices", work(2, "1M"), ("gather", "/sales/prices/")),
        stage(
            "join",
            work(9, "8M"),
            ("one-to-one", "clean"),
            ("broadcast", "prices"),
            output="/sales/joined",
        ),
        stage("report", work(3, "1M"), ("gather", "join"), tasks=4, output="/sales/report"),
    ]


def chain(length: int) -> list[Any]:
    first = stage("step-0", work(4, "12M"), ("gather", "/sales/orders/"), tasks=3)
    step = work(4, "12M")
    return [first] + [
        stage(f"step-{n}", step, ("one-to-one", f"step-{n - 1}")) for n in range(1, length)
    ]


def test_remake_the_screenshot() -> None:
    settings: Any = {
        "racks": 4,
        "slots": 1,
        "memory": "192MiB",
        "budget": "20s",
        "durable_rate": "20MB/s",
    }
    with regrow.local_cluster(12, **settings) as cluster, chromium() as browser:
        for path in [f"orders/{n:02}.csv" for n in range(12)] + [
            "prices/eur.csv",
            "prices/usd.csv",
        ]:
            cluster.put(f"/sales/{path}", path.encode() * 100_000)
        viewport = {"width": WIDTH, "height": 900}
        with (
            watched(browser, link(cluster), viewport=viewport) as page,
            ThreadPoolExecutor() as pool,
        ):
            for name, length in [("sessionize", 150), ("features", 120)]:
                submit(cluster, name, chain(length))
            page.wait_for_timeout(20_000)
            submit(cluster, "daily-report", report(), "--wait")

            # The last rack has no coordinator.
            cluster.kill("rack-3")
            for entry in ask(cluster, "ls", "/sales/joined/"):
                pool.submit(cluster.command, "get", entry["path"], "/dev/null")
            expect(page.get_by_label("Lost files and rebuilds")).to_contain_text("↻ rebuilding")
            bottom = page.locator(".columns").evaluate("it => it.getBoundingClientRect().bottom")
            above = page.screenshot(clip={"x": 0, "y": 0, "width": WIDTH, "height": bottom + 7})
            go(page, "#/file?path=/sales/report/part-00000")
            expect(page.locator(".node.has-lost").first).to_be_visible()
            box, details = (
                page.locator(it).bounding_box() for it in ["[aria-label=Lineage]", ".details"]
            )
            assert box and details
            below = page.screenshot(
                clip={
                    "x": 0,
                    "y": box["y"] - 7,
                    "width": WIDTH,
                    "height": details["y"] - box["y"] + 5,
                }
            )
        stack(browser, [above, below])


def stack(browser: Browser, pictures: list[bytes]) -> None:
    page = browser.new_page(viewport={"width": WIDTH, "height": 100})
    images = (
        f'<img src="data:image/png;base64,{base64.b64encode(it).decode()}">' for it in pictures
    )
    page.set_content(f'<body style="margin:0;display:grid">{"".join(images)}</body>')
    page.screenshot(path=PICTURE, full_page=True)
