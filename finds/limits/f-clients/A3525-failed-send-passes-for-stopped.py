"""A3525: `send -` fails with exit code 1, since its disk is full, and the cluster takes that for a stop on purpose.

The control is killed at the same point.
"""
from pipes import *

with Cluster(nodes=1, clock="2026-03-06T18:00:00Z") as c:
    p = Pipe(c, "--refused", "/dev/full")
    p.write(plays("a", c.now))
    known(c)
    if CONTROL:
        p.process.kill()
    with contextlib.suppress(BrokenPipeError):
        p.write(plays("stray", "2026-03-01T10:00:00Z", 1))
        for i in range(20):
            time.sleep(0.5)
            p.write(plays(f"b{i}-", c.now, 1))
    print("exit", p.process.wait(30), p.text()[-150:])
    time.sleep(35)
    c.clock("2026-03-06T23:30:00Z")
    c.clock("2026-03-07T01:05:00Z")
    until(lambda: incidents(c), 10)
    back = Pipe(c)
    back.write(plays("evening", "2026-03-06T20:00:00Z", 900))
    time.sleep(12)
    print("exit", back.end(), back.text()[-500:])
    verdict(not day(c).get("incomplete"), f"the day reads {day(c)} for 1,000 plays, and the incidents are {incidents(c)}")
