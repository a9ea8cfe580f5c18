#!/usr/bin/env python3
"""An artist whose listeners doubled `fell`, with an interval of no width.

Promise (http-api.md): `movement_low` to `movement_high` is the difference's 95% interval, and at most 1 in 20 verdicts is chance.
Trigger: a daily rollup of listeners by artist, with 20 points. On the second day most of her listeners hear 25 other artists first.
Expected: no verdict, as there is no ratio of such counts. Got: -500 to -500, fell. In the control they hear only her.
"""
from common import CONTROL, DAY, HOUR, Service, event, verdict

ROLLUP = '[[rollups]]\nkey = ["artist"]\nfrom_catalogue = true\npublish = "daily"\nshare = 0.2\nper_key = 1\npoints = 20\n'
with Service(ROLLUP) as c:
    c.store("ada,One,Ada,Low Tide,Harbour,2020-01-01", *(f"t{n},T{n},A{n},B{n},Other,2020-01-01" for n in range(40)))
    for day, listeners in enumerate([1000, 2000]):
        c.clock(DAY + (24 * day + 12) * HOUR)
        # On the second day she is on a playlist after 25 other artists, which three quarters of her listeners hear.
        c.send([event(f"{day} {user} {n}", user, c.now, track, type="play") for user in range(listeners)
                for n, track in enumerate([f"t{n}" for n in range(25 if day and user % 4 and not CONTROL else 0)] + ["ada"])])
    c.clock(DAY + 50 * HOUR)
    c.table("get", "artist=Ada", "--since", "1d", "--minute", "2026-03-07")
    c.table("get", "artist=Ada", "--since", "1d", "--against", "1d", "--minute", "2026-03-07")
    row = c.call("/v1/movers", body={"keys": [{"artist": "Ada"}], "since": "1d", "minute": "2026-03-07"})["rows"][0]
    verdict(row["movement_high"] is not None and row["movement_high"] < 1000, f"her listeners rose by 1,000: {row}")
