"""H3003: one failed stat() of a log's folder at a start deletes the replica's mark, and its group stops for good.

Promise: FLT1, FLT16, REL2; replication.md: a replica gives up what it cannot read "only if the group can spare the replica".
Trigger: a cluster of one restarts, and one statx() of a ledger's log folder gives EIO. The script tries the first calls in turn,
         with a sound restart after each. The control restarts without the failure. Needs cc.
Expected: every acknowledged event is published. Got: "too few copies are intact", also after a sound restart.
"""
import os, pathlib, subprocess, sys
sys.path.insert(0, os.environ.get("BUGS", "bugs"))
from cluster import *

with Cluster(1) as c:
    subprocess.run(["cc", "-shared", "-fPIC", "-o", c.root / "fail.so", pathlib.Path(__file__).with_name("failstat.c")], check=True)
    sent = 0
    for nth in map(int, os.environ.get("NTH", "1 2 3 4 5 6 7 8").split()):
        minute, events = c.now, [event(n, n, c.now) for n in range(sent, sent + 1000)]
        sent += len(events)
        assert all(v["status"] in ("counted", "duplicate") for v in c.send(events))
        c.kill("n1", sign=signal.SIGTERM)
        seen = len(c.log("n1"))
        c.start("n1", wrapper=() if CONTROL else ("env", f"LD_PRELOAD={c.root}/fail.so", f"FAIL_NTH={nth}", "FAIL_PATH=*/data/raft/1/*/current"))
        if c.run("status", "--wait", "25s").returncode:
            c.kill("n1")
            c.start("n1")
            if (status := c.run("status", "--wait", "40s")).returncode:
                verdict(True, f"after call {nth} failed once, a sound restart does not help:\n{status.stdout}")
        c.clock(minute + 60, patience=60)
        count = c.count(minute=minute)
        print(nth, "struck" if "FAULT" in c.log("n1")[seen:] else "not reached", count, flush=True)
        if count != sent:
            verdict(True, f"after call {nth} failed once, {count} of {sent} acknowledged events are published; problems: {c.call('/v1/status', 'operator')['problems']}")
    verdict(False, "all acknowledged events are published")
