"""Sends events until each has a verdict."""

from collections import deque
from collections.abc import Iterable, Mapping
from dataclasses import dataclass
from typing import Literal

from ._events import to_line
from ._nodes import Answer, Nodes, Refused, Unavailable

_BATCH_EVENTS = 10_000
_BATCH_BYTES = 4 << 20
_BATCH_BYTES_ON_SLOWEST_LINK = 64 << 10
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
    """Sending stopped. `verdicts` has None for the events that are left, and sending any again is safe.

    `in_doubt` has the indexes of those among them that may have counted, even if they are refused when sent again.
    """

    def __init__(self, cause: Exception, verdicts: list[Verdict | None], in_doubt: Iterable[int] = ()) -> None:
        super().__init__(f"{verdicts.count(None)} of {len(verdicts)} events have no verdict: {cause}")
        self.verdicts = verdicts
        self.in_doubt = sorted(in_doubt)


def send(nodes: Nodes, events: Iterable[Mapping[str, object]]) -> list[Verdict]:
    sending = _Sending(nodes, [to_line(event) for event in events])
    try:
        while sending.waiting:
            sending.settle_batch()
    except (Refused, Unavailable, OSError) as error:
        raise Unsettled(error, sending.verdicts, sending.in_doubt) from error
    return [verdict for verdict in sending.verdicts if verdict is not None]


class _Sending:
    """Every try of an event carries the same bytes, which is what makes a retry safe."""

    def __init__(self, nodes: Nodes, lines: list[bytes]) -> None:
        too_long = Verdict("invalid", reason="the event is longer than 8 MiB")
        self.verdicts = [too_long if len(line) > _LONGEST_EVENT_BYTES else None for line in lines]
        self.waiting = deque(index for index, verdict in enumerate(self.verdicts) if verdict is None)
        self.in_doubt: set[int] = set()
        self._nodes = nodes
        self._lines = lines
        self._batch_bytes = _BATCH_BYTES
        self._write_offs: set[str] = set()

    def settle_batch(self) -> None:
        """Gets verdicts for the first events that wait, or finds that batches must be smaller."""
        batch = self._take_batch()
        for _ in self._nodes.tries():
            body = b"\n".join(self._lines[index] for index in batch)
            answer = self._nodes.ask("/v1/events", body, "application/x-ndjson", _TIMEOUT_SECONDS)
            if "results" in answer.body:
                self._resend_if_written_off(answer)
                batch = self._record(batch, answer)
                if not batch:
                    return
            elif answer.status == 413 and len(batch) > 1:
                self._put_back(batch, len(body) // 2)
                return
            elif not answer.may_pass:
                raise Refused(answer.status, answer.detail)
            if answer.status not in (408, 429):
                self.in_doubt.update(batch)
            if (answer.timed_out or answer.status == 408) and len(body) > _BATCH_BYTES_ON_SLOWEST_LINK:
                self._put_back(batch, max(len(body) // 4, _BATCH_BYTES_ON_SLOWEST_LINK))
                batch = self._take_batch()
        raise Unavailable(answer.detail)

    def _take_batch(self) -> list[int]:
        batch = [self.waiting.popleft()]
        size = len(self._lines[batch[0]])
        while self.waiting and len(batch) < _BATCH_EVENTS:
            size += 1 + len(self._lines[self.waiting[0]])
            if size > self._batch_bytes:
                break
            batch.append(self.waiting.popleft())
        return batch

    def _put_back(self, batch: list[int], smaller_batch_bytes: int) -> None:
        self.waiting.extendleft(reversed(batch))
        self._batch_bytes = smaller_batch_bytes

    def _resend_if_written_off(self, answer: Answer) -> None:
        """An operator's order may have dropped the events that earlier answers acknowledged."""
        if answer.write_offs is None or answer.write_offs in self._write_offs:
            return
        if self._write_offs:
            for index, verdict in enumerate(self.verdicts):
                if verdict and verdict.acknowledged:
                    self.verdicts[index] = None
                    self.in_doubt.add(index)
                    self.waiting.append(index)
        self._write_offs.add(answer.write_offs)

    def _record(self, batch: list[int], answer: Answer) -> list[int]:
        """Returns those that still have no verdict."""
        for index, result in zip(batch, answer.body["results"], strict=True):
            status = result["status"]
            if status != "retry":
                doubtful = index in self.in_doubt and not Verdict(status).acknowledged
                doubtful |= result.get("may_have_counted", False)
                self.verdicts[index] = Verdict(status, result.get("minute"), result.get("reason"), doubtful)
                self.in_doubt.discard(index)
        return [index for index in batch if self.verdicts[index] is None]
