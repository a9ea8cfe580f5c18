"""The client's operations."""

import json
import os
from collections.abc import Iterable, Mapping, Sequence
from datetime import date
from urllib.parse import urlencode

from . import _sending
from ._nodes import Nodes, Refused, Unavailable
from ._rows import Rows

Key = Mapping[str, str]
Keys = Key | Iterable[Key]
# A datetime with its offset, a date, or text as the HTTP interface takes it, such as "7d".
Time = date | str

_READ_TIMEOUT_SECONDS = 60


class Client:
    """A cluster as one token sees it. Threads may share it.

    `url` is one node's, or several. It, `token` and `ca` default to $HUSHCOUNT_URL, $HUSHCOUNT_TOKEN and $HUSHCOUNT_CA.
    `patience` is for how many seconds a read, or a batch of events, is tried again while nodes fail or are busy.
    """

    def __init__(
        self,
        url: str | Sequence[str] | None = None,
        token: str | None = None,
        *,
        ca: str | None = None,
        patience: float = 120,
    ) -> None:
        urls = url or os.environ.get("HUSHCOUNT_URL") or "http://127.0.0.1:7700"
        token = token or os.environ.get("HUSHCOUNT_TOKEN")
        if not token:
            raise ValueError("give a token, or set HUSHCOUNT_TOKEN")
        ca = ca or os.environ.get("HUSHCOUNT_CA") or None
        self._nodes = Nodes(urls.split(",") if isinstance(urls, str) else urls, token, ca, patience)

    def send(self, events: Iterable[Mapping[str, object]]) -> list[_sending.Verdict]:
        """Returns a verdict for each event, in order, or raises Unsettled. No event is counted twice."""
        return _sending.send(self._nodes, events)

    def counts(
        self,
        keys: Keys,
        *,
        minute: Time | None = None,
        since: Time | None = None,
        group_by: Sequence[str] | None = None,
        zone: str | None = None,
    ) -> Rows:
        """A row for each key or group, listed or not, and their sum."""
        return self._look_up("counts", keys, group_by, {"minute": minute, "since": since, "zone": zone})

    def series(
        self,
        keys: Keys,
        *,
        start: Time | None = None,
        end: Time | None = None,
        per: str | None = None,
        step: str | None = None,
        group_by: Sequence[str] | None = None,
        zone: str | None = None,
    ) -> Rows:
        """The same through time: each period's change with `per`, or running totals with `step`."""
        options = {"from": start, "to": end, "per": per, "step": step, "zone": zone}
        return self._look_up("series", keys, group_by, options)

    def movers(
        self,
        keys: Keys,
        *,
        since: Time,
        against: Time | None = None,
        minute: Time | None = None,
        group_by: Sequence[str] | None = None,
        zone: str | None = None,
    ) -> Rows:
        """Keys or groups, by how far they moved from an earlier period."""
        options = {"since": since, "against": against, "minute": minute, "zone": zone}
        return self._look_up("movers", keys, group_by, options)

    def top(
        self,
        where: Key | None = None,
        *,
        n: int = 10,
        key: Sequence[str] | None = None,
        search: str | None = None,
        minute: Time | None = None,
        since: Time | None = None,
        group_by: Sequence[str] | None = None,
        zone: str | None = None,
    ) -> Rows:
        """The largest listed keys or, with `since`, those that rose most."""
        options = {"n": str(n), "search": search, "minute": minute, "since": since, "zone": zone}
        options |= {name: ",".join(_names(names)) for name, names in [("key", key), ("group_by", group_by)] if names}
        # The underscore marks an option even where a key field has the same name.
        query = {f"_{name}": value for name, value in _given(options).items()} | dict(where or {})
        return self._read(f"/v1/{'top' if since is None else 'risers'}?{urlencode(query)}", None)

    def _look_up(
        self, path: str, keys: Keys, group_by: Sequence[str] | None, options: Mapping[str, Time | None]
    ) -> Rows:
        body: dict[str, object] = {"keys": [dict(key) for key in ([keys] if isinstance(keys, Mapping) else keys)]}
        if group_by is not None:
            body["group_by"] = _names(group_by)
        return self._read(f"/v1/{path}", json.dumps(body | _given(options)).encode())

    def _read(self, path: str, body: bytes | None) -> Rows:
        for _ in self._nodes.tries():
            answer = self._nodes.ask(path, body, "application/json", _READ_TIMEOUT_SECONDS)
            if "rows" in answer.body:
                return Rows(answer.body["rows"], answer.body.get("minute"), answer.body.get("sum"))
            if not answer.may_pass:
                raise Refused(answer.status, answer.detail)
        raise Unavailable(answer.detail)


def _names(names: Sequence[str]) -> list[str]:
    return [names] if isinstance(names, str) else list(names)


def _given(options: Mapping[str, Time | None]) -> dict[str, str]:
    return {name: value if isinstance(value, str) else value.isoformat() for name, value in options.items() if value}
