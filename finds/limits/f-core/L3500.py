"""L3500: L28 again, if the machine with the right clock boots a few seconds after the other two. Needs cluster.py and clocks.py.

All nodes restart at 20:00 UTC. Two clocks are nine hours ahead. The third is right, and its node starts GAP seconds (15) later.
No ledger can go on before it is back. Expected: the cluster goes by the right clock. --control starts all three at once.
"""
import collections
from cluster import *
from clocks import ClockedCluster, tomorrow


def verdicts(c, tag):
    _, text = c.http("/v1/events", "ingest", [event(tag, user, c.time()) for user in range(300)], node="n3")
    return dict(collections.Counter(one["status"] for one in json.loads(text or "{}").get("results", [])))


def ahead(c):
    code, text = c.http("/v1/releases/latest", node="n1")
    return code == 200 and seconds(json.loads(text)["minute"]) > c.time() + 3600 and json.loads(text)["minute"]


with ClockedCluster(tomorrow("20:00:00"), config="") as c:
    c.send([event("first", user, c.time()) for user in range(300)])
    c.kill(*c.names)
    c.errors = {"n1": 9 * 3600, "n2": 9 * 3600}
    c.start("n1", "n2")
    time.sleep(0 if CONTROL else float(os.environ.get("GAP", 15)))
    print("before n3 starts:", c.http("/v1/releases/latest", node="n1", timeout=1)[0] if not CONTROL else "-", flush=True)
    c.start("n3")
    c.healthy()
    early, during = until(lambda: ahead(c), 45), verdicts(c, "during")
    print(c.run("status").stdout)
    c.errors = {}
    c.leap()
    time.sleep(15)
    verdict(early, f"at {stamp(c.time())} the latest release is {ahead(c) or 'not ahead'}. True events got {during}, "
                   f"and {verdicts(c, 'after')} once the clocks were right")
