"""L3024: the connector commits past `early` records and succeeds, and its advice to send them later then sends nothing.

Promise: "`send` fails, and commits nothing more, where going on would lose records", and "no record is skipped" (kafka.md; KAF2).
Trigger: the records' producer has a clock that is six minutes fast. No --refused is given, which is the default.
Expected: the 500 plays count once their time has come, by waiting or by running the command again; or else a run fails.
Got: exit 0, the offset at the end, and the advice to send them later. That run reads nothing, and the count is 0.
Control: the clock is four minutes fast.
"""
import os
import sys

sys.path.insert(0, os.environ.get("BUGS", "bugs") + "/clients")
from broker import Broker
from cluster import CONTROL, Cluster, event, until, verdict

with Cluster(nodes=1) as c, Broker(c) as k:
    c.begin()
    k.create("plays")
    k.produce("plays", [event(i, i, c.now + (240 if CONTROL else 360)) for i in range(500)])
    words = "send", "--topic", "plays", "--group", "g", "--until-end", "--json"
    first = k.command(*words)
    until(lambda: first.poll() is not None, 45)  # A mended connector may wait for their time.
    c.clock(c.now + 600)
    first.wait(120)
    second = k.command(*words)
    second.wait(120)
    print("first:", *first.text().splitlines()[-2:], "second:", second.text().splitlines()[-1], sep="\n  ")
    c.clock(c.now + 60)
    count, codes = c.count(), [first.returncode, second.returncode]
    verdict(count != 500 and codes == [0, 0], f"{count} of 500 plays were published, after exit codes {codes}")
