"""The answer to a read."""

# pandas is optional, and has no type annotations of its own.
# mypy: disable-error-code="import"

from collections.abc import Iterator
from dataclasses import dataclass
from typing import TYPE_CHECKING, Any

if TYPE_CHECKING:
    import pandas

_TIMES = ("minute", "change_since", "earlier_minute", "delayed_as_of", "counted_until")


@dataclass(frozen=True)
class Rows:
    """`sum` is the total of a look-up's keys, with its own intervals."""

    rows: list[dict[str, Any]]
    minute: str | None = None
    sum: dict[str, Any] | None = None

    def __iter__(self) -> Iterator[dict[str, Any]]:
        return iter(self.rows)

    def __len__(self) -> int:
        return len(self.rows)

    def to_pandas(self) -> "pandas.DataFrame":
        """Minutes become times in UTC. Counts stay integers where some are null, and keys stay text."""
        import pandas

        frame = pandas.DataFrame(self.rows, dtype=object).convert_dtypes()
        for column in frame.columns.intersection(_TIMES):
            frame[column] = pandas.to_datetime(frame[column], utc=True)
        return frame
