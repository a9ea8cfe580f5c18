"""A3002: an HTTP request that is in flight at `abandon-day` is told `counted` for dropped events, if their time is just after midnight.

Promise: FEN3, CHANGELOG.md: such a request gets `retry` for the dropped events. ING2, B2.
Trigger: the order comes at 23:58, while a request with events of 00:01 (within the default earliness) waits for the lost shard.
         In the control the events are of 23:58.
Expected: all that the answer acknowledges is published. Got: about 600 of 1,000 are `counted` in 00:01, which is published with 0.
"""
import concurrent.futures, os, pathlib, sys
sys.path.insert(0, os.environ.get("BUGS", "bugs"))
sys.path.insert(0, sys.path[0] + "/5.0.0-losses")
from losses import *

with Cluster(nodes=5, clock="2026-03-06T23:56:00Z", config=EXACT + "[caps]\npoints = 100\n") as c:
    c.clock(c.now + 60)
    c.healthy()
    leader = status(c)["controller"]
    dead = next(nodes for nodes in ledgers(c).values() if leader not in nodes)[1:]
    c.kill(*dead)
    c.http("/v1/admin/clock", "operator", {"now": "2026-03-06T23:58:00Z"}, node=leader, timeout=1)
    time.sleep(65)
    events = [event(n, n, "2026-03-06T23:58:00Z" if CONTROL else "2026-03-07T00:01:00Z") for n in range(1000)]

    def post(node):
        return json.loads(c.http("/v1/events", "ingest", events, node=node)[1])["results"], time.time()
    for node in list(c.processes):  # a node holds only its first request for a lost shard
        answer = concurrent.futures.ThreadPoolExecutor().submit(post, node)
        time.sleep(1.5)
        code, text = c.http("/v1/admin/abandon-day", "operator", {"day": "2026-03-06"}, node=leader)
        ordered = time.time()
        results, answered = answer.result()
        if code == 200:
            break
        print(code, text)
    assert code == 200 and answered > ordered + .3, "the request was not in flight when the order returned"
    acknowledged = sum(result["status"] in ("counted", "duplicate") for result in results)
    c.start(*dead)
    c.clock("2026-03-07T00:03:00Z")
    published = c.count()
    verdict(published < acknowledged, f"{answered - ordered:.1f} s after the order, {acknowledged} of 1000 were acknowledged; {published} are published")
