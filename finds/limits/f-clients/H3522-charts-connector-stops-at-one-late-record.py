"""H3522: in a read-only working folder, as the Helm chart gives it, one late record stops the connector for good.

The control's folder can be written. Needs root, for a mount namespace.
"""
from connectors import *

with Cluster(nodes=1, clock="2026-03-06T18:00:00Z") as c, Broker(c) as k:
    k.create("plays")
    k.produce("plays", plays("a", c.now))
    p = connector(c, k, read_only=not CONTROL)
    until(lambda: p.poll() is not None or k.committed() == 100, 60, "the first commit")
    if p.poll() is not None:
        verdict(False, "it fails as it starts: " + p.text()[-200:])
    time.sleep(8)
    k.produce("plays", [event("stray", "phone", "2026-03-04T10:00:00Z")])
    for run in range(2):
        if not until(lambda: p.poll() is not None, 15 if CONTROL else 70):
            break
        print("exit", p.returncode, p.text()[-250:])
        k.produce("plays", plays(f"b{run}-", c.now))
        p = connector(c, k, read_only=not CONTROL)
    k.produce("plays", plays("c", c.now))
    time.sleep(5)
    c.clock(c.now + 60)
    verdict(k.committed() == 100, f"the connector's offset is {k.committed()}, and the count {c.count()}")
