"""The receipt that lets a cluster see that its disks were put back."""

import threading
import time

_BETWEEN_TRADES_SECONDS = 1


class Receipt:
    """It goes with every request until a node has honoured it and given a newer one, and then rests for a moment."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._held = "none"
        self._due = time.monotonic()

    def to_show(self) -> str | None:
        with self._lock:
            return self._held if time.monotonic() >= self._due else None

    def trade(self, shown: str, newer: str) -> None:
        with self._lock:
            # A slow answer must not replace a receipt that no node has checked.
            if shown == self._held:
                self._held = newer
                self._due = time.monotonic() + _BETWEEN_TRADES_SECONDS
