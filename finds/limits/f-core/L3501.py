"""L3501: a running producer's receipt is never heard if its token is newer than the images that were put back.

Run as root from the project's root, in mount and network namespaces of its own, beside cluster.py, receipts.py and Producer.java.
--control creates the token before the images are taken.
"""
from receipts import *

with Imaged(memory=1536 << 20) as c:
    def new_token(): return c.run("admin", "token", "create", "fleet2", "--role", "ingest", check=True).stdout.split()[0]
    first = stamp(c.now)
    c.send([event(i, i, c.now) for i in range(100)])
    token = new_token() if CONTROL else None
    c.snapshot()
    c.healthy()
    producer = Java(c, token or new_token())
    say("acknowledged", producer.send("j", 1000))
    c.clock(c.now + 60)
    say("published", before := c.count(minute=first))
    time.sleep(3)
    say("receipts", issued(c))
    c.kill(*c.names)
    c.put_back(*c.names)
    c.start(*c.names)
    seen, end, halt = set(), time.time() + 75, None
    while time.time() < end and not halt:
        c.http("/v1/admin/clock", "operator", {"now": stamp(seconds(first) + 60)}, timeout=1)
        code, text = c.http("/v1/counts", track="trk", region="US", minute=first, timeout=1)
        if code == 200:
            seen.add(json.loads(text)["count"])
            end = min(end, time.time() + 20)
        halt = by_receipt(c)
        time.sleep(.2)
    verdict(seen - {before} or not halt, f"{first} read {before} and then {seen or 'nothing'}; halt: {halt}")
