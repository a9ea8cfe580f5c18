"""A3071: a day's invalid records count against the neighbouring day, so the damaged day is closed (a twin of A2803).

Promise: "The command names each day that has no events, or over one invalid record for every ten" (guides/import.md).
Trigger: one file for each day of arrival. At midnight the producer renames `user` for a day, so the file of 03-04 has one late play of
03-03 and 500 invalid records, each with a sound time on 03-04. Two plays of 03-04 come late, in the next file. The control renames nothing.
Expected: a refusal that names 03-04, or 502 plays. Got: the day is closed for good with 2.
"""
from common import *

with Cluster(nodes=1, config=EXACT + HINT) as c:
    c.clock("2026-03-06T05:02:00Z")
    day = [{("user_id" if k == "user" and not CONTROL else k): v for k, v in e.items()} for e in plays("2026-03-04", 500)]
    files = [lines(c.root / "plays/2026-03-04.ndjson", plays("2026-03-03", 1, "late", "23:59:58") + day),
             lines(c.root / "plays/2026-03-05.ndjson", plays("2026-03-04", 2, "late", "23:59:58") + plays("2026-03-05", 500))]
    done = c.run("admin", "import", *files, "--from", "2026-03-04", "--to", "2026-03-04", timeout=600)
    print(said(done))
    got = count_of(c, "2026-03-04")
    verdict(got not in (None, 502), f"the day has {got} plays of 502")
