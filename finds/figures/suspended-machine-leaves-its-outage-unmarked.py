#!/usr/bin/env python3
"""A machine that is suspended from 22:00 to 01:00 leaves the lost hours unmarked.

Promise (http-api.md): the cluster adds an incident "for the minutes in which it was down itself", if their events are late.
Trigger: the node is frozen, and wakes with its wall clock three hours on and its monotonic clock not, as after Linux's suspend.
Expected: an incident. Got: none, and the backlog is `late`. In the control the node is killed for the same hours.
"""
import time

from common import CONTROL, HOUR, ClockedCluster, event, tomorrow, until, verdict

day = tomorrow("00:00:00")
with ClockedCluster(day + 22 * HOUR - 120, nodes=1, config="") as c:
    c.leap(day + 22 * HOUR)
    until(lambda: c.latest() >= day + 22 * HOUR - 60, 30, "the release")
    (c.kill if CONTROL else c.pause)("n1")
    c.leap(day + 25 * HOUR)
    time.sleep(0 if CONTROL else 1.2)
    (c.start if CONTROL else c.resume)("n1")
    until(lambda: c.latest() >= day + 25 * HOUR - 60, 60, "the release")
    status = c.send([event(1, 1, day + 22.5 * HOUR)])[0]["status"]
    incidents = c.call("/v1/incidents")["incidents"]
    verdict(not incidents, f"an event of 22:30 is {status}; incidents: {incidents}")
