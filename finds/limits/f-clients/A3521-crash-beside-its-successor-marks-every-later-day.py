"""A3521: a producer is killed, and its replacement sends everything at once. Every later day is marked incomplete all the same.

A job `zcat hour.gz | send -` is killed, and run again at once. The second run takes 15 s and succeeds.
--overlap: a deploy starts the new producer first, and the old one is then killed. The new one runs on.
In the control the successor starts after the kill, and runs for 45 s.
"""
from pipes import *

with Cluster(nodes=1, clock="2026-03-06T18:00:00Z") as c:
    old = Pipe(c)
    old.write(plays("a", c.now))
    known(c)
    if "--overlap" in sys.argv:
        new = Pipe(c)
        known(c, 2)
        old.process.kill()
        new.write(plays("a", c.now))
        time.sleep(45)
    else:
        old.process.kill()
        new = Pipe(c)
        new.write(plays("a", c.now))
        time.sleep(45 if CONTROL else 15)
        print("exit", new.end(), new.text())
        time.sleep(0 if CONTROL else 20)
    c.clock("2026-03-06T23:30:00Z")
    c.clock("2026-03-07T00:05:00Z")
    time.sleep(7)
    print(day(c), incidents(c))
    c.send(plays("b", c.now))
    c.clock("2026-03-07T23:30:00Z")
    c.clock("2026-03-08T00:05:00Z")
    time.sleep(7)
    print(day(c, "2026-03-07"))
    verdict(incidents(c), f"every event counted, and the incidents are {incidents(c)}")
