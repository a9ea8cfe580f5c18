"""OPS12, B1: `abandon-day` deletes published days before `retention.days` has passed.

Trigger: `retention.days = 1`. Releases are withheld from 23:50 on, and the operator abandons the day at 00:10.
(Any cause will do. Here the nodes' folders were replaced by copies.)
Expected: the releases of the evening, twenty minutes old, stay readable until the next midnight, and `backup` saves them.
Got: 410 at once, also for `latest`, and the files and the secret are erased. That day was never closed before, so no
backup can hold it. With any other retention, the oldest day goes up to a day early.
The control passes the same midnight without the fault.
"""
import json, pathlib
import shutil
import sys
import time

sys.path.insert(0, str(pathlib.Path(__file__).parents[1]))
from cluster import CONTROL, EXACT, Cluster, event, until, verdict

MINUTE = "2026-03-06T23:49:00Z"
with Cluster(config=EXACT + "[retention]\ndays = 1\n", clock=MINUTE) as c:
    c.send([event(i, i, c.now) for i in range(500)])
    c.clock("2026-03-06T23:50:00Z")
    assert c.count(minute=MINUTE) == 500
    if CONTROL:
        c.clock("2026-03-07T00:10:00Z")
    else:
        time.sleep(5)
        c.kill(*c.names)
        for name in c.names:
            c.folder(name).rename(c.root / name)
            shutil.copytree(c.root / name, c.folder(name))
        c.start(*c.names)
        until(lambda: "abandon-day" in c.run("status").stdout, 90, "the withheld release")
        c.http("/v1/admin/clock", "operator", {"now": "2026-03-07T00:10:00Z"}, timeout=3)
        until(lambda: c.run("admin", "abandon-day").returncode == 0, 60, "abandon-day")
    time.sleep(3)
    status, text = c.http("/v1/counts", track="trk", region="US", minute=MINUTE)
    print("latest:", c.http("/v1/releases/latest"))
    print("files of that day:", len(list(c.dir.glob("nodes/*/data/counter/*/2026-03-06.*"))))
    verdict(status != 200 or json.loads(text)["count"] != 500, f"at 00:10, the release of 23:49 gives {status} {text.decode().strip()}")
