#!/usr/bin/env python3
"""If the cluster comes back for a moment and fails again, the first outage's hours are lost without a mark.

Promise (http-api.md): the cluster adds an incident "for the minutes in which it was down itself ... if their events are late by the
time that producers can send them". on-call.md: it presumes that they catch up at three times their rate.
Trigger: default lateness. Down from 20:00 to 22:30, up for a minute, down until 01:00. The producer reconnects in that minute,
and sends three minutes of its backlog, as presumed. The rest is `late` at 01:00.
Expected: 21:00 to 22:00 is marked. Got: 0, unmarked. In the control the cluster stays down from 20:00 to 01:00.
"""
import collections

from common import CONTROL, HOUR, ClockedCluster, event, stamp, tomorrow, until, verdict

day = tomorrow("00:00:00")
with ClockedCluster(day + 19 * HOUR, nodes=1, config="[privacy]\nepsilon = 20\n[caps]\npoints = 16\nper_key = 4\n") as c:
    def publish(to):
        c.leap(to)
        until(lambda: c.latest() >= to - 60, 200, "the release")

    def plays(first, last):
        return [event(f"{at} {n}", f"{at} {n}", at) for at in range(int(first), int(last), 60) for n in range(100)]

    c.send(plays(c.time(), c.time() + 1) + [event(n, n, c.time()) for n in range(5900)])
    publish(day + 20 * HOUR)
    c.kill("n1")
    sent_to = day + 20 * HOUR
    if not CONTROL:
        c.leap(day + 22.5 * HOUR)
        c.start("n1")
        until(lambda: c.latest() >= day + 22.5 * HOUR - 60, 200, "the release")
        c.send(plays(sent_to, sent_to := sent_to + 180))
        publish(day + 22.5 * HOUR + 60)
        c.kill("n1")
    c.leap(day + 25 * HOUR)
    c.start("n1")
    until(lambda: c.latest() >= day + 25 * HOUR - 60, 200, "the release")
    print("The backlog:", collections.Counter(one["status"] for one in c.send(plays(sent_to, day + 25 * HOUR))))
    publish(day + 25 * HOUR + 120)
    print(c.call("/v1/incidents"))
    hour = ["track=trk", "region=US", "--since", "1h", "--minute", stamp(day + 22 * HOUR - 60)]
    print(c.run("get", *hour, check=True).stdout)
    row = c.call("/v1/counts", track="trk", region="US", since="1h", minute=stamp(day + 22 * HOUR - 60))
    verdict(not row.get("change_incomplete") and not row.get("delayed"),
            f"6,000 plays from 21:00 to 22:00 read {row['change_estimate_low']} to {row['change_estimate_high']}, "
            f"incomplete: {row.get('change_incomplete')}")
