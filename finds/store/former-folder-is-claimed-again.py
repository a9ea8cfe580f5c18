"""3092: for 30 days after a move, each start of the leader claims the former folder again if it was emptied, and writes the settings there.

Trigger: the store is moved, the former folder is emptied, and the node restarts. The folder is then given to a new cluster.
Control: no restart.
"""
from storing import *

with Store() as s, Cluster(nodes=1, config=EXACT + s.settings()) as c:
    c.clock(c.now + 60)
    apply(c, EXACT + s.settings(folder="moved"))
    for _ in range(3):
        c.clock(c.now + 60)
        time.sleep(2)
    time.sleep(8)
    for name in s.names():
        s.ask("DELETE", f"/prod/{name}")
    if not CONTROL:
        c.kill("n1", sign=signal.SIGTERM)
        c.start("n1")
        c.healthy()
    c.clock(c.now + 60)
    until(s.names, 12)
    time.sleep(2)
    verdict(bool(s.names()), f"the emptied folder has {s.names()}")
