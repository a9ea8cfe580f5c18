"""Does the counters' limit stop events? Fills the counters, and then sends only known keys through a node's absence and a midnight.

FULL=1 makes n1 small and full, beside two large nodes. Otherwise all are alike, and FILL of the way to full.
"""
from storing import *

FULL, FILL = os.environ.get("FULL"), float(os.environ.get("FILL", 0.9))
SETTINGS = '[caps]\nexpected_events = 2500\n[[rollups]]\nkey = ["track"]\nshare = 0.2\n'

with Small(3, SETTINGS, mib={"n1": 768, "n2": 3072 if FULL else 768, "n3": 3072 if FULL else 768}, clock="2026-03-06T22:00:00Z") as c:
    def memory():
        return next(node for node in status(c)["nodes"] if node["id"] == "n1")

    def watch(what, long):
        counts = []
        for _ in range(long):
            before = load.seen["done"]
            time.sleep(1)
            counts.append((load.seen["done"] - before) // 1000)
        say(what, counts, "lag", c.now - (c.latest() or 0), status(c, c.alive()[0])["problems"])
        return counts

    c.tick(speed=4)
    say({k: v for k, v in c.metrics("n1").items() if "memory" in k or "resident" in k}, memory())
    with Flood(c, 2, 2, listeners=30e3, tracks=0, checked=0, rate=150e3) as load:
        def filled():
            said = " ".join(problems(c))
            spare = re.search(r"with (\d+) MiB to spare", said)
            return "memory is full" in said or not FULL and spare
        until(filled, 240, "the memory to fill")
        load.set(tracks=200e3, rate=40e3, listeners=100e3)
        watch("known keys", 15)
        c.kill("n3")
        down = watch("n3 is down", 40)
        c.start("n3")
        watch("n3 returns", 25)
        c.now = seconds("2026-03-06T23:59:00Z")
        if not FULL:
            c.kill("n3")
        watch("midnight", 35)
        say(load.seen["verdicts"], c.dead())
        verdict(not any(down[-20:]), f"thousands of verdicts a second while n3 was down: {down[-20:]}")
