"""3047: an interrupted restore of an expired day stops reads of the last week that worked before.

Promise (reference/backups.md): "A restored day appears whole, once two nodes have each of its shards. After an interrupted restore, it
reads as before." The guide: "A restore is safe on a running cluster."
Trigger: the retention is raised, and the restore of an expired day is stopped after some of its shards.
Expected: the day gives 410 as before, or is whole, and `since=7d` goes on working. Got: 503 for both, until an operator acts.
Control: the restore runs to its end.
"""
from concurrent.futures import ThreadPoolExecutor

from operating import *

DAY, TRACKS = "2026-03-06", [f"t{i}" for i in range(12)]

with Cluster(nodes=1, config=EXACT + "[retention]\ndays = 1\n", clock=f"{DAY}T23:55:00Z") as c:
    c.send([play for track in TRACKS for play in plays(track, 5, c.now, track=track)])
    c.clock("2026-03-07T00:05:00Z")
    backup = back_up(c)
    c.clock("2026-03-08T00:05:00Z")
    until(lambda: on_nodes(c, DAY) == 0, 60, "the day's erasure")
    apply(c, EXACT + "[retention]\ndays = 30\n")

    def reads():
        def code(track, **when):
            return c.http("/v1/counts", track=track, region="US", **when)[0]
        return {name: dict(collections.Counter(ThreadPoolExecutor(4).map(lambda track: code(track, **when), TRACKS)))
                for name, when in (("the day", {"minute": DAY}), ("since=7d", {"since": "7d"}))}
    before = reads()
    restore = subprocess.Popen([HOME / "bin/hushcount", "admin", "restore", backup, "--dir", c.dir], stdout=subprocess.DEVNULL)
    while not CONTROL and restore.poll() is None and on_nodes(c, DAY) < 15:
        time.sleep(0.005)
    if not CONTROL:
        assert restore.poll() is None
        restore.terminate()
    restore.wait()
    time.sleep(10)
    after = reads()
    verdict(set(after["the day"]) not in ({200}, {410}) or set(after["since=7d"]) != {200},
            f"12 look-ups gave {before}, and give {after}; problems: {problems(c)}")
