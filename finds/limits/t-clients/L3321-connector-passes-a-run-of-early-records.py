#!/usr/bin/env python3
"""L3321. The connector commits past 3,000 early records in a row, and exits with 0, if the same poll holds one other record.

Needs shared/bugs and shared/bugs/clients on PYTHONPATH. Promise: it fails, and commits nothing more, once 100 in a row are early.
Trigger: one partition has a punctual record, and then 3,000 that are six minutes ahead. The control lacks the punctual record.
Expected: once their time has come, a second run counts all 3,000.
"""
from cluster import *
from broker import Broker

with Cluster(1) as c, Broker(c) as k:
    k.create("plays")
    k.produce("plays", [event(0, "first", c.now, "other")] * (not CONTROL) + [event(n, n, c.now + 360) for n in range(3000)])
    for _ in range(2):
        run = k.command("send", "--topic", "plays", "--group", "g", "--until-end", "--json")
        print("exit", run.wait(120), "offset", k.committed(), run.text()[-450:])
        c.clock(c.now + 600)
    verdict(c.count() != 3000, f"{c.count()} of 3000 were counted")
