#!/usr/bin/env python3
"""A3543. A connector that fails, is restarted and fails again at once leaves its outage unmarked.

Needs shared/bugs and shared/bugs/clients on PYTHONPATH. Records that are a month ahead stop the connector, and more pile up behind them.
Expected: the evening, whose records turn late unread, has an incident. In the control nobody restarts the connector.
"""
from cluster import *
from broker import Broker

with Cluster(1, clock="2026-03-06T20:00:00Z") as c, Broker(c) as k:
    os.chdir(c.root)
    k.create("plays")
    k.produce("plays", [event(n, n, c.now) for n in range(200)])
    run = k.command("send", "--topic", "plays", "--group", "g")
    until(lambda: k.committed() == 200, 120, "the first records")
    time.sleep(12)
    k.produce("plays", [event(n, "device", c.now + 30 * 86400) for n in range(150)])
    print("exit", run.wait(60))
    for part in range(20):
        k.produce("plays", [event(f"{part}-{n}", "device", c.now + 30 * 86400, pad="x" * 500) for n in range(5000)])
    if not CONTROL:
        print("exit after a restart", k.command("send", "--topic", "plays", "--group", "g").wait(120))
    k.produce("plays", [event(n, n, c.now) for n in range(200, 400)])
    time.sleep(35)
    for _ in range(10):
        c.clock(c.now + 1800)
        time.sleep(1)
    incidents = c.call("/v1/incidents")["incidents"]
    verdict(not incidents, f"{c.count(minute='2026-03-06T23:59:00Z')} of 400 events were counted, and the incidents are {incidents}")
