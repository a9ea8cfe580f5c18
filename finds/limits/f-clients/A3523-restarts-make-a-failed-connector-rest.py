"""A3523: a connector that dies, and fails when its supervisor restarts it, passes for one that was stopped on purpose.

It is killed at 18:00. Kafka then deletes ten unread records, so each restart fails by design. The evening's plays wait behind them.
The control does not restart it.
"""
from connectors import *

with Cluster(nodes=1, clock="2026-03-06T18:00:00Z") as c, Broker(c) as k:
    k.create("plays")
    k.produce("plays", plays("a", c.now))
    (c.root / "kafka.properties").write_text("session.timeout.ms=6000\nheartbeat.interval.ms=2000\n")
    options = ("--kafka-config", c.root / "kafka.properties")
    p = connector(c, k, *options)
    until(lambda: k.committed() == 100, 60, "the first commit")
    time.sleep(12)
    p.kill()
    k.produce("plays", plays("evening", c.now, 5000))
    k.ask("delete-before", "plays", 0, 110)
    began = time.time()
    while time.time() - began < 50:
        time.sleep(10)
        if not CONTROL:
            p = connector(c, k, *options)
            print("restart's exit", p.wait(120), p.text()[-200:])
    c.clock("2026-03-06T23:30:00Z")
    c.clock("2026-03-07T01:05:00Z")
    until(lambda: incidents(c), 45)
    print(day(c), "offset", k.committed())
    verdict(not day(c).get("incomplete"), f"the day has {day(c)['count']} of 5,100 plays, and the incidents are {incidents(c)}")
