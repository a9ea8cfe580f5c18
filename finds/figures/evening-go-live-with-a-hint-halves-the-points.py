#!/usr/bin/env python3
"""With `caps.expected_events`, a feed that is first connected on a later evening halves the next day's points.

Promise (configuration.md): "After a day on which the cluster, or its first traffic, began later than 06:00 UTC, they do not fall."
Trigger: the hint, as the manual advises. The cluster is made on 5 March, and gets its first events on 6 March at 22:00.
Expected: the same points on 7 March. Got: half, which cannot rise. In the control the cluster is made on 6 March at 14:00.
"""
import collections

from common import CONTROL, DAY, HOUR, Cluster, event, stamp, verdict

with Cluster(1, "[caps]\nexpected_events = 60\n", stamp(DAY + (14 if CONTROL else -10) * HOUR)) as c:
    c.clock(DAY + 22 * HOUR)
    c.send([event(f"{user} {n}", user, c.now, f"t{n}") for user in range(20_000) for n in range(1 + user % 9)])
    c.clock(DAY + 23 * HOUR)
    c.clock(DAY + 36 * HOUR)
    before, after = (c.call("/v1/privacy", day=day)["caps"]["points"] for day in ("2026-03-06", "2026-03-07"))
    verdicts = c.send([event(f"next {user} {n}", user, c.now, f"t{n}") for user in range(200) for n in range(1 + user)])
    capped = collections.Counter(one["status"] for one in verdicts)["capped"] / len(verdicts)
    verdict(after < before, f"the points went from {before} to {after}, and refuse {capped:.0%} of listeners' 1 to 200 plays")
