"""Asking a node's HTTP port."""

import ssl
import urllib.error
import urllib.request
from pathlib import Path


def get(
    url: str, token: str | None = None, ca: Path | None = None, timeout_s: float = 30
) -> tuple[int, str]:
    """The status and the text of the answer. The status is 0 if there is none."""
    headers = {"Authorization": f"Bearer {token}"} if token is not None else {}
    https = urllib.request.HTTPSHandler(
        context=ssl.create_default_context(cafile=ca) if ca else None
    )
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), https)
    try:
        with opener.open(urllib.request.Request(url, headers=headers), timeout=timeout_s) as answer:
            return answer.status, answer.read().decode()
    except urllib.error.HTTPError as refusal:
        return refusal.code, refusal.read().decode()
    except OSError as error:
        return 0, str(error)
