#!/usr/bin/env python3
"""With prices, albums still miss their intervals if they are read from a rollup, as every worldwide figure is.

Promise (http-api.md): `estimate_low` to `estimate_high` is a 95% interval for ordinary listeners' plays.
Trigger: the rollup ["track"] of keys.md, and default caps. Of 40,000 listeners a tenth mostly play albums. Epsilon 20 lets them stand
for a larger audience. The noise is real.
Expected: on the second day, which has prices, about 1 in 20 albums misses. Got: three in four lie above their interval.
The control sets `caps.prices = false`.
"""
import collections
import random

from common import CONTROL, DAY, HOUR, Cluster, stamp, verdict

ALBUMS, TRACKS = 50, 14


def hours(dice):
    plays = [[] for _ in range(22)]
    for user in range(40_000):
        for _ in range(1 + int(dice.expovariate(1 / 4))):
            if dice.random() < (0.01 if user % 10 else 0.9):
                album = dice.randrange(ALBUMS)
                tracks = [f"a{album}.{n}" for n in range(min(TRACKS, 1 + int(dice.expovariate(0.01))))]
            else:
                tracks = [f"hit{dice.randrange(20)}" if dice.random() < 0.2 else f"t{dice.randrange(10**6)}"
                          for _ in range(1 + int(dice.expovariate(1 / 8)))]
            dice.choice(plays).extend((user, track) for track in tracks)
    return plays


settings = '[privacy]\nepsilon = 20\n[[rollups]]\nkey = ["track"]\nshare = 0.15\n' + "[caps]\nprices = false\n" * CONTROL
with Cluster(1, settings, stamp(DAY), memory=4 << 30) as c:
    for day in range(2):
        truth = collections.Counter()
        for hour, plays in enumerate(hours(random.Random(day))):
            c.clock(DAY + (24 * day + hour) * HOUR, publish=False)
            truth.update(track.split(".")[0] for _, track in plays)
            time = stamp(c.now)
            rows = "".join(f"{day}-{hour}-{n},u{user},{track},US,{time}\n" for n, (user, track) in enumerate(plays))
            c.call("/v1/events", "ingest", ("event_id,user,track,region,time\n" + rows).encode(), kind="text/csv")
        c.clock(DAY + (24 * day + 23) * HOUR)
        c.clock(DAY + (24 * day + 24) * HOUR)
        date, above = stamp(DAY + 24 * day * HOUR)[:10], {}
        for name, region in {"US": {"region": "US"}, "worldwide": {}}.items():
            keys = [{"track": f"a{a}.{n}", "name": f"a{a}", **region} for a in range(ALBUMS) for n in range(TRACKS)]
            rows = c.call("/v1/counts", body={"keys": keys, "group_by": ["name"], "minute": date})["rows"]
            above[name] = sum(row["estimate_high"] is not None and truth[row["name"]] > row["estimate_high"] for row in rows)
            print(date, name, f"{above[name]} of {ALBUMS} lie above; {truth['a0']} reads", rows[0]["estimate_low"], "to", rows[0]["estimate_high"])
    verdict(above["worldwide"] > ALBUMS // 5, f"{above['worldwide']} of {ALBUMS} albums lie above their worldwide interval")
