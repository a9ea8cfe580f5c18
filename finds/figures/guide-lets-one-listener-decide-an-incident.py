#!/usr/bin/env python3
"""An operator who follows on-call.md lets one listener's event decide whether every analyst sees an incident.

Promise (http-api.md): "Analysts see incidents, so one must not depend on any one listener." The proof's step 13: "No event, verdict,
count or queue length enters it."
Trigger: the cluster is down from 20:00 to 23:30, and adds an incident. The producers catch up at once. on-call.md says "remove it if
no event was `late`". In one world the target's phone then uploads one play of the day before yesterday; in the other it does not.
Expected: analysts see the same in both. Got: the incident stays exactly if the target played. In the control the operator leaves it.
"""
import re

from common import CONTROL, HOUR, ClockedCluster, event, stamp, tomorrow, until, verdict
from cluster import HOME

advised = re.search(r"remove it (if no event|unless an event)", (HOME / "docs/guides/on-call.md").read_text(), re.I)
day = tomorrow("00:00:00")


def world(with_target):
    with ClockedCluster(day + 20 * HOUR - 120, nodes=1, config="") as c:
        c.leap(day + 20 * HOUR)
        until(lambda: c.latest() >= day + 20 * HOUR - 60, 200, "the release")
        c.kill("n1")
        c.leap(day + 23.5 * HOUR)
        c.start("n1")
        until(lambda: c.latest() >= day + 23.5 * HOUR - 60, 200, "the release")
        c.send([event(n, n, day + 20 * HOUR + n) for n in range(12_000)] + [event("x", "target", day - HOUR)] * with_target)
        totals = c.run("admin", "verdicts", "--day", stamp(day)[:10], check=True).stdout
        print(totals)
        header, *rows = (line.split() for line in totals.splitlines() if re.search(r"\blate\b|12,?00\d", line))
        late = int(rows[0][header.index("late")])
        for incident in c.call("/v1/incidents")["incidents"]:
            if advised and not late and not CONTROL:
                c.run("admin", "incident", "remove", "--from", incident["first_minute"],
                      "--to", stamp(__import__("cluster").seconds(incident["last_minute"]) + 60), check=True)
        return len(c.call("/v1/incidents")["incidents"])


seen = world(True), world(False)
verdict(seen[0] != seen[1], f"an analyst sees {seen[0]} incidents with the target's event, and {seen[1]} without")
