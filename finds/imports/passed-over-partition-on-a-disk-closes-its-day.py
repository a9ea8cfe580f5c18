"""A3070: on a disk, a partition whose files all lie deeper is passed over, and one late event closes its day (a twin of A2802).

Promise: the import "names a file ... that a pattern passes over in a subfolder or a partition such as dt=2026-03-04" (guides/import.md).
Trigger: plays/dt=*/*.ndjson, where dt=2026-03-04 has its file in a subfolder, and the next partition has one play of 23:59:58 that came late.
The control has the file in the partition itself.
Expected: a refusal, or 501 plays. Got: exit 0, and the day is closed for good with 1.
"""
from common import *

with Cluster(nodes=1, config=EXACT + HINT) as c:
    c.clock("2026-03-06T05:02:00Z")
    lake = c.root / "plays"
    lines(lake / "dt=2026-03-04" / ("" if CONTROL else "HIVE_UNION_SUBDIR_1") / "part-0.ndjson", plays("2026-03-04", 500))
    lines(lake / "dt=2026-03-05/part-0.ndjson", plays("2026-03-04", 1, "late", "23:59:58") + plays("2026-03-05", 500))
    done = c.run("admin", "import", *sorted(lake.glob("dt=*/*.ndjson")), "--from", "2026-03-04", "--to", "2026-03-04", timeout=600)
    print(said(done))
    got = count_of(c, "2026-03-04")
    verdict(got not in (None, 501), f"the day has {got} plays of 501")
