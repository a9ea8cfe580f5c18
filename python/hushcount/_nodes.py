"""HTTP requests to whichever of a cluster's nodes answers."""

import http.client
import json
import random
import re
import ssl
import time
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from datetime import date
from typing import Any
from urllib.parse import urlsplit
from uuid import UUID

_CONNECT_SECONDS = 3
_FIRST_PAUSE_SECONDS = 0.1
_LONGEST_PAUSE_SECONDS = 2.0
# A proxy answers 502 or 504 while its node is away. 0 stands for no answer.
_PASSING = {0, 408, 429, 502, 503, 504}


class Refused(Exception):
    """The cluster will not do this, however often it is asked."""

    def __init__(self, status: int, detail: str) -> None:
        super().__init__(f"{detail} (HTTP {status})")
        self.status = status


class Unavailable(Exception):
    """No node answered in time. Asking again later may work."""


@dataclass(frozen=True)
class Answer:
    status: int
    body: dict[str, Any]
    retry_after: int = 0

    @property
    def may_pass(self) -> bool:
        return self.status in _PASSING

    @property
    def detail(self) -> str:
        return str(self.body.get("detail", "some events have no verdict"))


def to_text(value: object) -> str:
    """For the values that JSON has no type for."""
    if isinstance(value, date):
        return value.isoformat()
    if isinstance(value, UUID):
        return str(value)
    raise TypeError(f"cannot send a {type(value).__name__}: {value!r}")


class Nodes:
    def __init__(self, urls: Sequence[str], token: str, ca: str | None, patience: float) -> None:
        self._urls = [urlsplit(url.strip()) for url in urls]
        if not self._urls:
            raise ValueError("give at least one node's URL")
        for url in self._urls:
            on_loopback = re.fullmatch(r"localhost|127(\.\d+){3}|::1", url.hostname or "")
            if not url.hostname or url.scheme not in (("https", "http") if on_loopback else ("https",)):
                raise ValueError(f"{url.geturl()} must start with https://, or on loopback with http://")
        self._token = token.strip()
        self._tls = ssl.create_default_context(cafile=ca)
        self._patience = patience
        self._current = 0

    def tries(self) -> Iterator[None]:
        """Yields for each try, with growing pauses between them, until the patience has run out."""
        deadline = time.monotonic() + self._patience
        pause = _FIRST_PAUSE_SECONDS
        yield
        while time.monotonic() < deadline:
            time.sleep(random.uniform(pause / 2, pause))
            pause = min(2 * pause, _LONGEST_PAUSE_SECONDS)
            yield

    def ask(self, path: str, body: bytes | None, content_type: str, timeout: float) -> Answer:
        """One try. After a failure that may pass, the next goes to another node."""
        index = self._current
        try:
            answer = self._exchange(index, path, body, content_type, timeout)
        except ssl.SSLCertVerificationError:
            raise
        except (OSError, http.client.HTTPException) as error:
            answer = Answer(0, {"detail": f"no answer from {self._urls[index].netloc}: {error}"})
        if answer.may_pass:
            self._current = (index + 1) % len(self._urls)
        if answer.status == 429:
            time.sleep(min(answer.retry_after, self._patience))
        return answer

    def _exchange(self, index: int, path: str, body: bytes | None, content_type: str, timeout: float) -> Answer:
        url = self._urls[index]
        connection = (
            http.client.HTTPSConnection(url.netloc, timeout=_CONNECT_SECONDS, context=self._tls)
            if url.scheme == "https"
            else http.client.HTTPConnection(url.netloc, timeout=_CONNECT_SECONDS)
        )
        try:
            connection.connect()
            connection.sock.settimeout(timeout)
            headers = {"Authorization": f"Bearer {self._token}", "Content-Type": content_type}
            connection.request("GET" if body is None else "POST", url.path.rstrip("/") + path, body, headers)
            response = connection.getresponse()
            if "json" not in response.headers.get_content_type():
                return Answer(response.status, {"detail": "this is not a hushcount answer"})
            wait = response.headers.get("Retry-After", "")
            return Answer(response.status, json.loads(response.read()), int(wait) if wait.isdecimal() else 0)
        finally:
            connection.close()
