"""O3078: after a whole restore of a cluster that has an imported day, every sum over its first live day gives 503.

Promise: an imported day "is read, backed up, restored and expired like any other" (guides/import.md).
Trigger: a cluster that began at 20:00, an import of the day before, a backup of both, a total loss, and the documented recovery.
The control imports nothing. Expected: the day's sum, as before. Got: 503 until `give-up-days`, and `status` calls minutes lost that never were.
"""
from common import *

c = Cluster(nodes=1, config=EXACT + HINT, clock="2026-03-06T20:00:00Z")
shutil.copytree(c.dir / "nodes", c.root / "unused")
with c:
    c.send(plays("2026-03-06", 300, at="20:00:00"))
    c.clock("2026-03-06T20:02:00Z")
    if not CONTROL:
        assert (done := load(c, history(c, "2026-03-05"), "2026-03-05")).returncode == 0, said(done)
    c.clock("2026-03-07T00:30:00Z")
    until(lambda: c.run("admin", "backup", c.root / "backup").returncode == 0, 90, "the backup")
    c.kill(*c.processes)
    shutil.rmtree(c.dir / "nodes")
    shutil.copytree(c.root / "unused", c.dir / "nodes")
    c.start(*c.names)
    c.all_up()
    c.run("admin", "restore", c.root / "backup", "--settings-only", check=True)
    c.http("/v1/admin/clock", "operator", {"now": "2026-03-07T01:00:00Z"})
    c.run("admin", "abandon-day", "2026-03-07", check=True)
    c.run("admin", "restore", c.root / "backup", check=True)
    c.clock("2026-03-08T00:02:00Z")
    code = c.http("/v1/counts", track="trk", region="US", minute="2026-03-06", since="1d")[0]
    verdict(code != 200, f"the sum of 2026-03-06 gives {code}; problems: {c.call('/v1/status', 'operator')['problems']}")
