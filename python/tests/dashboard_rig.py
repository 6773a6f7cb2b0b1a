"""What the dashboard's tests and its screenshot share: a watched browser, and small jobs."""

import json
import shutil
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

from asking import get
from playwright.sync_api import Browser, ConsoleMessage, Page, Request, expect, sync_playwright

import regrow

PATIENCE_S = 60
QUIET_FLAGS = [
    "--disable-gpu",
    "--disable-quic",
    "--no-first-run",
    "--disable-background-networking",
    "--disable-component-update",
    "--disable-sync",
]


@contextmanager
def chromium() -> Iterator[Browser]:
    names = ["chromium", "chromium-browser", "google-chrome"]
    binary = next(filter(None, map(shutil.which, names)), None)
    assert binary, "the dashboard's tests need chromium on PATH"
    expect.set_options(timeout=PATIENCE_S * 1000)
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(executable_path=binary, args=QUIET_FLAGS)


@contextmanager
def watched(
    browser: Browser, url: str, *, refusals: bool = False, **options: Any
) -> Iterator[Page]:
    """A page that must log no error, ask no other origin, and put no token in a request's address.

    The browser itself logs each request that fails, which a test allows with `refusals`.
    """
    origin = url.partition("#")[0]
    complaints: list[str] = []

    def on_console(message: ConsoleMessage) -> None:
        is_refusal = message.text.startswith("Failed to load resource")
        if message.type in ("error", "warning") and not (refusals and is_refusal):
            complaints.append(message.text)

    def on_request(request: Request) -> None:
        if not request.url.startswith(origin) or "token" in request.url.partition("#")[0]:
            complaints.append(f"a request for {request.url}")

    with browser.new_context(**{"viewport": {"width": 1440, "height": 900}, **options}) as context:
        page = context.new_page()
        page.set_default_timeout(PATIENCE_S * 1000)
        page.on("console", on_console)
        page.on("pageerror", lambda error: complaints.append(f"{error}\n{error.stack}"))
        page.on("request", on_request)
        try:
            page.goto(url)
            yield page
        finally:
            assert complaints == []


def go(page: Page, fragment: str) -> None:
    page.goto(page.url.partition("#")[0] + fragment)


def link(cluster: regrow.LocalCluster) -> str:
    return cluster.command("dashboard").strip()


def link_on(cluster: regrow.LocalCluster, coordinator: dict[str, Any]) -> str:
    return f"http://{coordinator['http']}/#{link(cluster).partition('#')[2]}"


def nodes(cluster: regrow.LocalCluster, role: str) -> list[dict[str, Any]]:
    return [node for node in cluster.nodes() if node["role"] == role]


def ask(cluster: regrow.LocalCluster, *arguments: str) -> Any:
    return json.loads(cluster.command(*arguments, "--json"))


def fetch(url: str, token: str | None) -> tuple[int, Any]:
    status, text = get(url, token, timeout_s=PATIENCE_S)
    assert status, text
    return status, json.loads(text)


def stage(name: str, script: str, *inputs: tuple[str, str], **keys: Any) -> dict[str, Any]:
    """Each input is a mapping and a source: a stage, or a prefix if it starts with a slash."""
    edges = [{"map": how, "prefix" if what[0] == "/" else "stage": what} for how, what in inputs]
    return {"name": name, "command": ["sh", "-c", script], "inputs": edges, **keys}


def submit(cluster: regrow.LocalCluster, name: str, stages: list[Any], *flags: str) -> None:
    with tempfile.NamedTemporaryFile("w", suffix=".json") as file:
        json.dump({"name": name, "stages": stages}, file)
        file.flush()
        cluster.command("submit", file.name, *flags)
