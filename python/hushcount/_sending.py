"""Sends events until each has a verdict."""

import json
from collections.abc import Iterable, Iterator, Mapping
from dataclasses import dataclass
from typing import Literal

from ._nodes import Nodes, Refused, Unavailable, to_text

_BATCH_EVENTS = 10_000
_BATCH_BYTES = 4 << 20
_LONGEST_EVENT_BYTES = 8 << 20
# A node answers within 8 s of the upload.
_TIMEOUT_SECONDS = 20


@dataclass(frozen=True)
class Verdict:
    """What became of one event.

    `may_have_counted` marks a refusal after a try that got no verdict. That try may have counted the event.
    """

    status: Literal["counted", "duplicate", "capped", "late", "early", "invalid"]
    minute: str | None = None
    reason: str | None = None
    may_have_counted: bool = False

    @property
    def acknowledged(self) -> bool:
        return self.status in ("counted", "duplicate")


class Unsettled(Exception):
    """Sending stopped. `verdicts` has None for the events that are left, and sending any again is safe."""

    def __init__(self, cause: Exception, verdicts: list[Verdict | None]) -> None:
        super().__init__(f"{verdicts.count(None)} of {len(verdicts)} events have no verdict: {cause}")
        self.verdicts = verdicts


def send(nodes: Nodes, events: Iterable[Mapping[str, object]]) -> list[Verdict]:
    # Every try carries these same bytes, which is what makes a retry safe.
    encode = json.JSONEncoder(default=to_text, separators=(",", ":")).encode
    lines = [encode(dict(event)).encode() for event in events]
    too_long = Verdict("invalid", reason="the event is longer than 8 MiB")
    verdicts = [too_long if len(line) > _LONGEST_EVENT_BYTES else None for line in lines]
    try:
        for batch in _batches(lines, [index for index, verdict in enumerate(verdicts) if verdict is None]):
            _settle(nodes, lines, batch, verdicts)
    except (Refused, Unavailable, OSError) as error:
        raise Unsettled(error, verdicts) from error
    return [verdict for verdict in verdicts if verdict is not None]


def _batches(lines: list[bytes], indexes: list[int]) -> Iterator[list[int]]:
    batch: list[int] = []
    size = 0
    for index in indexes:
        batch.append(index)
        size += len(lines[index])
        if len(batch) == _BATCH_EVENTS or size >= _BATCH_BYTES:
            yield batch
            batch, size = [], 0
    if batch:
        yield batch


def _settle(nodes: Nodes, lines: list[bytes], waiting: list[int], verdicts: list[Verdict | None]) -> None:
    in_doubt = False
    for _ in nodes.tries():
        body = b"\n".join(lines[index] for index in waiting)
        answer = nodes.ask("/v1/events", body, "application/x-ndjson", _TIMEOUT_SECONDS)
        if "results" in answer.body:
            for index, result in zip(waiting, answer.body["results"], strict=True):
                status = result["status"]
                if status != "retry":
                    doubtful = in_doubt and status in ("capped", "late", "early")
                    verdicts[index] = Verdict(status, result.get("minute"), result.get("reason"), doubtful)
            waiting = [index for index in waiting if verdicts[index] is None]
            if not waiting:
                return
        elif not answer.may_pass:
            raise Refused(answer.status, answer.detail)
        in_doubt = in_doubt or answer.status not in (408, 429)
    raise Unavailable(answer.detail)
