#!/usr/bin/env python3
"""A3542. Thousands of fans still give a narrow interval far below the plays, if they play an album or a track that is large already.

Needs shared/bugs on PYTHONPATH. Default settings and real noise, among 160,000 ordinary listeners. Nobody loses 100 plays of a key.
Expected: each interval holds the plays, or has no upper end. In the control each of the fans' plays has a listener of its own.
"""
from figures import *

ALBUM = [f"side{n}" for n in range(12)]
traffic = Traffic()
traffic.ordinary(160_000, 25)


def crowd(name, fans, tracks, plays):
    if CONTROL:
        for track in tracks:
            traffic.fans(name + track, fans * plays, [track], 1, 100, 1400)
    else:
        traffic.fans(name, fans, tracks, plays, 100, 1400)


crowd("album", 2000, ALBUM, 20)
# An ordinary hit: a further play of a share of the ordinary listeners, now and then.
listeners = RANDOM.integers(160_000, size=100_000)
traffic.add(listeners.tolist(), "t0", "US", RANDOM.uniform(0, 1440, len(listeners)))
crowd("hit", 1200, ["t0"], 90)

with Cluster(1, config="", clock=at(0), memory=4 << 30) as c:
    traffic.run(c)
    said = {name: judged(total(c, keys(tracks, ["US"])), traffic.raw(tracks, ["US"], 0, 1439))
            for name, tracks in (("the album", ALBUM), ("the hit", ["t0"]))}
    print("the hit by hour:", [judged(total(c, keys(["t0"], ["US"]), m), traffic.raw(["t0"], ["US"], 0, m))[0] for m in range(191, 1440, 128)])
    verdict(any(word.startswith("MISS") and float(word.split()[1]) > 1.2 for word, _ in said.values()), str(said))
