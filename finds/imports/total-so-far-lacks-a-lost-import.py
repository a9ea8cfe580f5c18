"""N3073: without `from`, the budget still leaves out a lost import and says `complete` (what is left of N2204).

Promise: "Any analyst can check ... the total so far with GET /v1/privacy/budget" (privacy-officer.md); where it may be too small it says so (PRV12).
Trigger: as N2204, but the request names no first day. The control backs up after the import.
Expected: a total no smaller than before the loss, or `complete: false`. Got: a smaller one, and `complete: true`.
"""
from common import *

PAST, TODAY = "2026-03-05", "2026-03-06"


def back_up(c):
    until(lambda: c.run("admin", "backup", c.root / "backup").returncode == 0, 90, "the backup")


c = Cluster(nodes=1, config="[privacy]\nepsilon = 2\n" + HINT)
shutil.copytree(c.dir / "nodes", c.root / "unused")
with c:
    c.clock(f"{TODAY}T05:02:00Z")
    back_up(c)
    assert (done := load(c, history(c, PAST), PAST)).returncode == 0, said(done)
    c.count(minute=PAST)
    before = c.call("/v1/privacy/budget", to=TODAY)
    if CONTROL:
        back_up(c)

    c.kill(*c.processes)
    shutil.rmtree(c.dir / "nodes")
    shutil.copytree(c.root / "unused", c.dir / "nodes")
    c.start(*c.names)
    c.all_up()
    c.run("admin", "restore", c.root / "backup", "--settings-only", check=True)
    c.run("admin", "abandon-day", TODAY, check=True)
    c.run("admin", "restore", c.root / "backup", check=True)
    c.clock("2026-03-07T00:02:00Z")

    after = c.call("/v1/privacy/budget", to=TODAY)
    print("with no range:", c.call("/v1/privacy/budget"))
    verdict(after["complete"] and after["epsilon"] < before["epsilon"] - 1e-6, f"the total so far was {before}, and is now {after}")
