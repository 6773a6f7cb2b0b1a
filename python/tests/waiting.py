"""Waiting for what a cluster does in its own time."""

import time
from collections.abc import Callable

PATIENCE_S = 60


def eventually(
    has_happened: Callable[[], object],
    what: str = "",
    patience_s: float = PATIENCE_S,
    period_s: float = 0.02,
) -> None:
    deadline = time.monotonic() + patience_s
    while not has_happened():
        assert time.monotonic() < deadline, f"not within {patience_s} s: {what or has_happened}"
        time.sleep(period_s)
