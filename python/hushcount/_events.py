"""Writes events as JSON, in such a way that a field which the cluster does not read cannot spoil one."""

import json
from collections.abc import Mapping
from datetime import date
from decimal import Decimal
from numbers import Integral, Real
from operator import index
from uuid import UUID

# From here on a float stands for several whole numbers.
_FIRST_INEXACT_FLOAT = 2**53
_MOST_DIGITS = 1024
# The cluster refuses an event that is nested more than 64 deep.
_MOST_DEPTH = 60
_ENCODER = json.JSONEncoder(separators=(",", ":"), allow_nan=False)


def to_line(event: Mapping[str, object]) -> bytes:
    return _ENCODER.encode(_to_json(dict(event), ())).encode()


def _to_json(value: object, ids_of_parents: tuple[int, ...]) -> object:
    """The cluster reads only text and integers. Any other value becomes one that it refuses if it needs that field."""
    if value is None or isinstance(value, (str, int)):
        return value
    if isinstance(value, (Real, date)) and value != value:
        return None  # NaN and NaT are a frame's gaps.
    if isinstance(value, date):
        return value.isoformat()
    if isinstance(value, UUID):
        return str(value)
    if isinstance(value, Integral):
        # NumPy calls its durations integral too, but they have no index.
        return index(value) if hasattr(value, "__index__") else {}
    # One gap makes floats of a frame's whole column of integers.
    if isinstance(value, float) and value.is_integer() and abs(value) < _FIRST_INEXACT_FLOAT:
        return int(value)
    if isinstance(value, Decimal) and value.is_finite() and value.adjusted() < _MOST_DIGITS and value == int(value):
        return int(value)
    if len(ids_of_parents) < _MOST_DEPTH and id(value) not in ids_of_parents:
        path = (*ids_of_parents, id(value))
        if isinstance(value, Mapping):
            return {str(name): _to_json(inner, path) for name, inner in value.items()}
        if isinstance(value, (list, tuple)):
            return [_to_json(inner, path) for inner in value]
    return {}
