"""One node with real noise, an ordinary audience made with numpy, and the truth by key and minute. Needs shared/bugs on PYTHONPATH."""
import collections
import concurrent.futures
import numpy as np
from cluster import *

DAY = seconds("2026-03-06T00:00:00Z")
RANDOM = np.random.default_rng(int(os.environ.get("SEED", 1)))


class Traffic:
    """Plays by the minute in which they are sent. Minutes count from DAY."""

    def __init__(self, step=16):
        self.step, self.lines, self.ids = step, collections.defaultdict(list), 0
        self.truth = collections.defaultdict(collections.Counter)

    def add(self, users, tracks, regions, minutes, arrival=None, extra=None):
        minutes = (np.asarray(minutes).astype(int) // self.step * self.step).tolist()
        arrival = minutes if arrival is None else (np.asarray(arrival).astype(int) // self.step * self.step).tolist()
        times = {m: stamp(DAY + 60 * m) for m in set(minutes)}
        regions = [regions] * len(minutes) if isinstance(regions, str) else regions
        tracks = [tracks] * len(minutes) if isinstance(tracks, str) else tracks
        for user, track, region, minute, sent in zip(users, tracks, regions, minutes, arrival):
            self.ids += 1
            self.lines[sent].append(f"{self.ids},{user},{track},{region},{times[minute]}{extra(track) if extra else ''}")
            self.truth[track, region][minute] += 1

    def ordinary(self, listeners, mean, regions={"US": 1}, first=0, last=1440, tracks=20000, late=None, **more):
        """Listeners of lognormal weight, in a few sessions each, with Zipf's taste."""
        plays = np.maximum(1, RANDOM.lognormal(np.log(mean) - 0.32, 0.8, listeners).astype(int))
        users = np.repeat(np.arange(listeners), plays)
        weights = 1 / (np.arange(tracks) + 10)
        chosen = RANDOM.choice(tracks, len(users), p=weights / weights.sum())
        home = RANDOM.choice(list(regions), listeners, p=list(regions.values()))[users]
        starts = RANDOM.uniform(0, last - first, (listeners, 4))[users, RANDOM.integers(4, size=len(users))]
        minutes = first + (starts + RANDOM.uniform(0, 90, len(users))) % (last - first)
        self.add(users.tolist(), [f"t{n}" for n in chosen.tolist()], home.tolist(), minutes, late and late(home, minutes), **more)

    def fans(self, name, fans, tracks, plays, first, last, regions=("US",), **more):
        """Each fan plays the tracks in turn, so many times over."""
        each = len(tracks) * plays
        minutes = np.sort(RANDOM.uniform(first, last, (fans, each))).ravel()
        self.add([f"{name}-{n}" for n in range(fans) for _ in range(each)], list(tracks) * (fans * plays),
                 [regions[n % len(regions)] for n in range(fans) for _ in range(each)], minutes, **more)

    def raw(self, tracks, regions, first, last):
        return sum(n for t in tracks for r in regions for m, n in self.truth[t, r].items() if first <= m <= last)

    def run(self, c, end=1441, header="event_id,user,track,region,time"):
        def post(lines):
            body = "\n".join([header, *lines, ""]).encode()
            until(lambda: c.http("/v1/events", "ingest", body, "text/csv", timeout=60)[0] in (200, 207), 180, "verdicts")
        with concurrent.futures.ThreadPoolExecutor(2) as pool:
            for minute in sorted(m for m in self.lines if m < end):
                c.clock(max(c.now, DAY + 60 * minute), publish=c.now < DAY + 60 * minute)
                lines = self.lines.pop(minute)
                list(pool.map(post, [lines[at:at + 40000] for at in range(0, len(lines), 40000)]))
        c.clock(DAY + 60 * end)


def at(minute):
    return stamp(DAY + 60 * minute)


def keys(tracks, regions):
    return [{"track": t} | ({"region": r} if r else {}) for t in tracks for r in regions]


def judged(row, raw, prefix=""):
    low, value, high = (row.get(prefix + name) for name in ("estimate_low", "estimate", "estimate_high"))
    marks = "".join(" " + name for name in ("delayed", "incomplete", "change_incomplete") if row.get(name))
    word = "withheld" if high is None else "held" if low <= raw <= high else f"MISS {raw / max(1, high if raw > high else low):.2f}"
    return word + marks, f"{raw} read {value} ({low} to {high})"


def total(c, wanted, minute=1439, **more):
    return c.call("/v1/counts", body={"keys": wanted, "minute": at(minute), **more})["sum"]
