"""A3524: two producers share a token. One dies at 18:00, and the other is deployed anew at 19:00. The outage gets no mark.

The control leaves the deploy out.
"""
from pipes import *

with Cluster(nodes=1, clock="2026-03-06T18:00:00Z") as c:
    dead, other = Pipe(c), Pipe(c)
    dead.write(plays("a", c.now))
    known(c, 2)
    dead.process.kill()
    time.sleep(35)
    c.clock("2026-03-06T19:00:00Z")
    if not CONTROL:
        other.process.terminate()
        other.process.wait(30)
        other = Pipe(c)
        known(c, 3)
    c.clock("2026-03-06T23:30:00Z")
    c.clock("2026-03-07T01:05:00Z")
    until(lambda: incidents(c), 15)
    back = Pipe(c)
    back.write(plays("evening", "2026-03-06T20:00:00Z", 900))
    time.sleep(12)
    print("exit", back.end(), back.text()[-500:])
    verdict(not day(c).get("incomplete"), f"the day reads {day(c)} for 1,000 plays, and the incidents are {incidents(c)}")
