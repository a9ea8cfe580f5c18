"""Once all nodes are full and events wait, one more node must end the wait, also after a restart of all, and counts must be exact."""
from storing import *

with Small(3, EXACT + '[caps]\nexpected_events = 2500\n[[rollups]]\nkey = ["track"]\nshare = 0.2\n', mib={"n1": 768, "n2": 768, "n3": 768, "n4": 3072}) as c:
    c.tick(speed=3)
    with Flood(c, 2, 2, listeners=30e3, tracks=0, checked=2, rate=150e3) as load:
        load.until_stopped(200, quiet=10)
        say("stopped at", load.seen["done"], problems(c))
        load.set(rate=20e3, tracks=100e3)
        c.kill(*c.names)
        c.start(*c.names)
        before = load.seen["done"]
        time.sleep(30)
        say("after a restart of all:", load.seen["done"] - before, "more; lag", c.now - (c.latest() or 0), c.dead())
        c.start(c.add_node())
        before = load.seen["done"]
        resumed = until(lambda: load.seen["done"] > before + 300e3, 150)
        say("resumed:", resumed, problems(c))
        settled = load.settle()
        minute = c.now
        c.now += 60
        published = until(lambda: (c.latest() or 0) >= minute - 60, 60)
        verdict(not (resumed and settled and published) or load.wrong(), f"{load.seen['verdicts']} {settled} {published} {load.wrong()[:3]}")
