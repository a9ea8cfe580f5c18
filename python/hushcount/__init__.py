"""Sends events to a hushcount cluster, and reads its private counts."""

from ._client import Client
from ._nodes import Refused, Unavailable
from ._rows import Rows
from ._sending import Unsettled, Verdict

__all__ = ["Client", "Refused", "Rows", "Unavailable", "Unsettled", "Verdict"]
