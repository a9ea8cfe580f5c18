"""L3001: one failed listing of a replica's folder makes the node delete that replica's sound log, and go on as if intact.

Promise: B2, ING2, ING3, FLT4, FLT5 ("the group stops rather than lose entries"), CAP1.
Trigger: the nodes restart, and one opendir() of each ledger's folder fails with EMFILE. No file is harmed by the test.
         NODES=3 does it on three nodes; the default is one. The control restarts without the failure. Needs cc.
         With --limit nothing is preloaded and no node restarts: the real RLIMIT_NOFILE runs out for a millisecond now and then (by chance; up to 4 minutes).
Expected: the 1,000 acknowledged events are published, or the cluster waits. Got: the minute is published with 0, and status is clean.
"""
import os, pathlib, random, resource, subprocess, threading, sys
sys.path.insert(0, os.environ.get("BUGS", "bugs"))
from cluster import *

with Cluster(int(os.environ.get("NODES", 1))) as c:
    subprocess.run(["cc", "-shared", "-fPIC", "-o", c.root / "fail.so", pathlib.Path(__file__).with_name("failonce.c"), "-ldl"], check=True)
    minute = c.now
    events = [event(n, n, minute) for n in range(1000)]
    assert all(v["status"] in ("counted", "duplicate") for v in c.send(events))
    if "--limit" in sys.argv:
        hard, end, sent = resource.getrlimit(resource.RLIMIT_NOFILE)[1], time.time() + 240, 0

        def flap():
            while time.time() < end:
                for most, longest in ((hard if CONTROL else 10, .002), (hard, .03)):
                    resource.prlimit(c.processes["n1"].pid, resource.RLIMIT_NOFILE, (most, hard))
                    time.sleep(random.uniform(0, longest))
        (flapping := threading.Thread(target=flap)).start()
        while time.time() < end and "lacks synced entries" not in c.log("n1"):
            sent += 1
            c.http("/v1/events", "ingest", [event(f"x{sent}", f"x{sent}", minute, "other")], timeout=.2)
            time.sleep(.02)
        end = 0
        flapping.join()
        if "lacks synced entries" in c.log("n1"):
            verdict(True, "a log has lost its synced entries, though no file was harmed")
    else:
        c.kill(*c.names, sign=signal.SIGTERM)
        c.start(*c.names, wrapper=() if CONTROL else ("env", f"LD_PRELOAD={c.root}/fail.so", "FAIL_NTH=2", "FAIL_PATH=*/data/raft/[1-9]"))
    try:
        c.clock(minute + 60, patience=90)
    except TimeoutError:
        print(c.run("status").stdout)
        lost = any("lacks synced entries" in c.log(name) for name in c.names)
        verdict(lost, f"the release waits; a log has lost entries: {lost}")
    count = c.count(minute=minute)
    resent = sum(v["status"] == "counted" for v in c.send(events))
    problems = c.call("/v1/status", "operator")["problems"]
    verdict(count != 1000 or resent > 0, f"1000 events were acknowledged, {count} published, {resent} counted anew when resent; problems: {problems}")
