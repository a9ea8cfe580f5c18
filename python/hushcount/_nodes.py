"""HTTP requests to whichever of a cluster's nodes answers."""

import http.client
import json
import random
import re
import socket
import ssl
import threading
import time
from collections.abc import Iterator, Sequence
from contextlib import closing, suppress
from dataclasses import dataclass
from typing import Any
from urllib.parse import SplitResult, urlsplit

from ._receipt import Receipt
from ._trust import Trust

_CONNECT_SECONDS = 3
_BETWEEN_PROBES_SECONDS = 2
_FIRST_PAUSE_SECONDS = 0.1
_LONGEST_PAUSE_SECONDS = 2.0
# A proxy answers 502 or 504 while its node is away. 0 stands for no answer.
_PASSING = {0, 408, 429, 500, 502, 503, 504}
# A timeout bounds each write as a whole, so a slow link needs small ones.
_PIECE_BYTES = 16 << 10


class Refused(Exception):
    """The cluster will not do this, however often it is asked."""

    def __init__(self, status: int, detail: str) -> None:
        super().__init__(f"{detail} (HTTP {status})")
        self.status = status


class Unavailable(Exception):
    """No node answered in time. Asking again later may work."""


class _OutOfReach(Exception):
    """A node that the cluster named took no connection. Behind a proxy, none may."""


@dataclass(frozen=True)
class Answer:
    status: int
    body: dict[str, Any]
    retry_after: int = 0
    timed_out: bool = False
    write_offs: str | None = None

    @property
    def may_pass(self) -> bool:
        return self.status in _PASSING

    @property
    def detail(self) -> str:
        return str(self.body.get("detail", "some events have no verdict"))


def _no_answer(url: SplitResult, error: Exception, untrusted: Sequence[Exception]) -> Answer:
    detail = "; ".join([f"no answer from {url.netloc}: {error}", *map(str, untrusted[:1])])
    return Answer(0, {"detail": detail}, timed_out=isinstance(error, TimeoutError))


def _keeps_token_secret(url: SplitResult) -> bool:
    on_loopback = re.fullmatch(r"localhost|127(\.\d+){3}|::1", url.hostname or "")
    return bool(url.hostname) and url.scheme in (("https", "http") if on_loopback else ("https",))


class Nodes:
    """The nodes that were given, and those that the cluster named last."""

    def __init__(self, urls: Sequence[str], token: str, ca: str | None, patience: float) -> None:
        self._given = [urlsplit(url.strip()) for url in urls]
        if not self._given:
            raise ValueError("give at least one node's URL")
        for url in self._given:
            if not _keeps_token_secret(url):
                raise ValueError(f"{url.geturl()} must start with https://, or on loopback with http://")
        self._token = token.strip()
        self._trust = Trust(ca)
        self._patience = patience
        self._lock = threading.Lock()
        # The one that failed last comes last. The list is replaced and never changed, so reading it takes no lock.
        self._in_turn = self._given
        # Which run of the cluster a proxy stands for. A rehearsal names the live nodes, which refuse its run.
        self._run: str | None = None
        self._receipt = Receipt()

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
        """One try, at the first node that can be trusted. After a failure that may pass, the next goes to another."""
        untrusted = []
        unreached = None
        untried = set(self._in_turn)
        while url := self._first_of(untried):
            untried.remove(url)
            try:
                answer = self._exchange(url, path, body, content_type, timeout)
            except ssl.SSLCertVerificationError as error:
                untrusted.append(error)
                self._pass_over(url)
                continue
            except _OutOfReach as error:
                unreached = _no_answer(url, error, untrusted)
                self._pass_over(url)
                if isinstance(error.__cause__, TimeoutError):
                    self._prefer(self._first_of(untried.intersection(self._given)))
                continue
            except (OSError, http.client.HTTPException, json.JSONDecodeError) as error:
                answer = _no_answer(url, error, untrusted)
            if answer.may_pass:
                self._pass_over(url)
            if answer.status == 429:
                time.sleep(min(answer.retry_after, self._patience))
            return answer
        if unreached:
            return unreached
        raise untrusted[0]

    def _first_of(self, urls: set[SplitResult]) -> SplitResult | None:
        return next((url for url in self._in_turn if url in urls), None)

    def _prefer(self, url: SplitResult | None) -> None:
        with self._lock:
            self._in_turn = sorted(self._in_turn, key=lambda other: other != url)

    def _pass_over(self, url: SplitResult) -> None:
        with self._lock:
            self._in_turn = sorted(self._in_turn, key=lambda other: other == url)

    def _learn(self, asked: SplitResult, addresses: str) -> None:
        named = [urlsplit(f"{asked.scheme}://{address}") for address in addresses.split(",")]
        known = [asked, *self._given, *filter(_keeps_token_secret, named)]
        with self._lock:
            self._in_turn = [url for url in dict.fromkeys(self._in_turn + known) if url in known]

    def _exchange(self, url: SplitResult, path: str, body: bytes | None, content_type: str, timeout: float) -> Answer:
        connection = self._connection_to(url)
        done = threading.Event()
        try:
            self._connect(url, connection)
            connection.sock.settimeout(timeout)
            threading.Thread(target=self._hang_up_if_paused, args=(url, connection.sock, done), daemon=True).start()
            headers = {
                "Authorization": f"Bearer {self._token}",
                "Content-Type": content_type,
                "Hushcount-Dialled": url.netloc,
            }
            if (run := self._run) and url not in self._given:
                headers["Hushcount-Run"] = run
            if shown := path == "/v1/events" and self._receipt.to_show():
                headers["Hushcount-Receipt"] = shown
            _write(connection, url.path.rstrip("/") + path, body, headers)
            response = connection.getresponse()
            if shown and (newer := response.headers.get("Hushcount-Receipt")):
                self._receipt.trade(shown, newer)
            # A node that refuses may be cut off, and know only of nodes that are long gone.
            if response.status // 100 == 2 and "Hushcount-Nodes" in response.headers:
                if url in self._given:
                    self._run = response.headers["Hushcount-Run"]
                self._learn(url, response.headers["Hushcount-Nodes"])
            if "json" not in response.headers.get_content_type():
                return Answer(response.status, {"detail": "this is not a hushcount answer"})
            wait = response.headers.get("Retry-After", "")
            return Answer(
                response.status,
                json.loads(response.read()),
                int(wait) if wait.isdecimal() else 0,
                write_offs=response.headers.get("Hushcount-Write-Offs"),
            )
        finally:
            done.set()
            connection.close()

    def _connect(self, url: SplitResult, connection: http.client.HTTPConnection) -> None:
        try:
            connection.connect()
            self._trust.refuse_retired(connection.sock)
        except OSError as error:
            if url in self._given or isinstance(error, ssl.SSLCertVerificationError):
                raise
            raise _OutOfReach(error) from error

    def _hang_up_if_paused(self, url: SplitResult, link: socket.socket, done: threading.Event) -> None:
        """The system takes connections for a paused node, which only a probe tells from one that works on a request."""
        while not done.wait(_BETWEEN_PROBES_SECONDS):
            others = [other for other in self._in_turn if other != url]
            if others and not self._shows_life(url) and any(map(self._shows_life, others)):
                with suppress(OSError):
                    # A TLS socket's own method would drop its state under the thread that reads it.
                    socket.socket.shutdown(link, socket.SHUT_RDWR)

    def _shows_life(self, url: SplitResult) -> bool:
        with suppress(OSError, http.client.HTTPException), closing(self._connection_to(url)) as probe:
            probe.request("GET", url.path.rstrip("/") + "/healthz")
            probe.getresponse().close()
            return True
        return False

    def _connection_to(self, url: SplitResult) -> http.client.HTTPConnection:
        if url.scheme == "https":
            return http.client.HTTPSConnection(url.netloc, timeout=_CONNECT_SECONDS, context=self._trust.context)
        return http.client.HTTPConnection(url.netloc, timeout=_CONNECT_SECONDS)


def _write(connection: http.client.HTTPConnection, path: str, body: bytes | None, headers: dict[str, str]) -> None:
    if body is None:
        connection.request("GET", path, headers=headers)
        return
    pieces = [body[start:start + _PIECE_BYTES] for start in range(0, len(body), _PIECE_BYTES)]
    # A server that refuses the body may answer and hang up before it has all of it.
    with suppress(ConnectionError, ssl.SSLEOFError):
        connection.request("POST", path, pieces, headers | {"Content-Length": str(len(body))})
