#!/usr/bin/env python3
"""A watch whose backlog comes after midnight lacks it for good, and its day's total reads `good` for ever.

Promise (rollups.md): if a backlog after the watch is 5% of everyone's events in it, "the rows that reach its end are `incomplete` from then on".
Trigger: a release at 21:50 UTC, whose watch ends at 23:57. The feed is held up from 23:30, and its backlog counts at 00:05.
Expected: the day's total, which is the watch's only one from then on, is marked. Got: 2,000 to 2,000, good, for 4,000.
In the control the backlog comes at 23:59.
"""
from common import CONTROL, DAY, HOUR, Service, verdict

with Service() as c:
    c.store("new,Paper Lanterns,Ada,Low Tide,Harbour,2026-03-06T21:50Z")
    c.clock(DAY + 22 * HOUR)
    c.count_all(c.plays(2000, c.now, "new"))
    c.clock(DAY + 23.5 * HOUR)
    backlog = c.plays(2000, c.now, "new")
    c.clock(DAY + 24 * HOUR + (-60 if CONTROL else 300))
    c.count_all(backlog)
    c.clock(DAY + 27 * HOUR)
    total = c.table("get", "album=Low Tide", "first_plays_since=release", "--minute", "2026-03-06")
    verdict("incomplete" not in total and "4,000" not in total, "4,000 listeners played it during the watch: " + total.splitlines()[1])
