#!/usr/bin/env python3
"""O3340. The sound machine that replaces a slow node inherits its handicap, for good.

Promise: nodes get replicas and leadership in proportion to their size, and shifted work goes back (nodes.md).
Trigger: of four equal nodes, n2's host takes 90% of its time (it sees a made-up /proc/stat; the others see 30%). Once the controller has
shifted n2's lead, the operator replaces n2 by n5. The control has no slow node. Needs root, and cluster.py beside it or on PYTHONPATH.
Expected: each of the four equal nodes leads a quarter of the listeners. Got: n5 leads nothing, and another node leads half.
"""
import threading
from cluster import *

STOLEN = {"slow": 9, "sound": 3}  # of ten ticks


def host():
    rest = open("/proc/stat").read().split("\n", 1)[1]
    files = {kind: os.open(c.root / kind, os.O_WRONLY | os.O_CREAT) for kind in STOLEN}
    for t in range(1, 10**6):
        for kind, stolen in STOLEN.items():
            os.pwrite(files[kind], f"cpu  0 0 0 {10**8 + (10 - stolen) * t} 0 0 0 {10**8 + stolen * t} 0 0\n{rest}".encode(), 0)
        time.sleep(0.1)


class Hosted(Cluster):
    def start(self, *names, **_):
        for name in names:
            stat = self.root / ("slow" if name == "n2" and not CONTROL else "sound")
            super().start(name, wrapper=["unshare", "-m", "sh", "-c", f'mount --bind {stat} /proc/stat && exec "$@"', "-"])


def live(check, patience):
    """Lets ten seconds be a minute with a few events, until the check holds."""
    end = time.time() + patience
    while not (result := check()) and time.time() < end:
        c.send([event(f"{c.now}-{i}", i, c.now) for i in range(500)])
        c.clock(c.now + 60)
        time.sleep(10)
    return result


def leads():
    table = c.run("status", check=True).stdout
    rows = [line.split() for line in table.splitlines() if line[:1] == "n" and line[1].isdigit()]
    print({row[0]: f"leads {row[5]} of {row[4]} ledgers, {row[6]} counters" for row in rows}, flush=True)
    return {row[0]: int(row[5]) for row in rows}


c = Hosted(4, memory=3 << 30)
threading.Thread(target=host, daemon=True).start()
time.sleep(0.5)
with c:
    if not CONTROL:
        assert live(lambda: any("Shifting the lead" in c.log(name) for name in c.names), 400), "no lead was shifted"
    c.names.append("n5")
    c.run("admin", "replace", "n2", c.address("n5"), check=True)
    c.start("n5")
    assert live(lambda: c.run("status", "--wait", "20s").returncode == 0, 300), "the cluster did not settle"
    c.kill("n2")
    shared = live(lambda: leads()["n5"] > 0, int(os.environ.get("PATIENCE", 240)))
    verdict(not shared, "the new node leads its share" if shared else "four equal nodes have settled, and the new one leads nothing")
