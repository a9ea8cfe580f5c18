# O398: a NumPy duration stopped Python's `send`

**Found by** a model that tested the fixes, and had not written them.

**How it showed.** One `numpy.timedelta64` in an unread field raised `TypeError`, and no event was sent.

**Cause.** NumPy registers durations as `Integral`, but `int()` fails for most units.

**Fix.** An integral value is a number only if it has `__index__`. A duration is written like any other value that the cluster cannot read.

**Cost.** A duration in nanoseconds no longer passes for an integer.

**Tests.** `test_no_value_of_a_frame_spoils_its_line`.
