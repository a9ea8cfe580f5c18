#!/usr/bin/env python3
"""S3062's fix leaves out CSV with an empty `released` beside a date, and some spellings that S3062 itself names.

Promise: a date under another spelling of its column never means released.
Expected: each file is refused, or its title stays hidden. Got: an analyst reads it. In the control the column is `released`.
"""
from common import CONTROL, DAY, HOUR, Service, verdict

FILES = ["track,title,released\nn,Secret,2026-04-01\n"] if CONTROL else [
    "track,title,released,release_date\nm,Old,2020,2020\nn,Secret,,2026-04-01\n",
    "track,title,released,embargo_until\nn,Secret,,2026-04-01\n",
    *(f"track,title,{name}\nn,Secret,2026-04-01\n" for name in ["Release", "Release (ET)", "rel_date"])]
with Service() as c:
    c.clock(DAY + HOUR)
    shown = []
    for text in FILES:
        c.http("/v1/catalogue/remove", "operator", b"")
        if c.http("/v1/catalogue", "operator", text.encode(), kind="text/csv")[0] == 200:
            shown += [text.split("\n")[0]] * (b"Secret" in c.http("/v1/counts", track="n", region="US")[1])
    verdict(shown, f"the title of 1 April is shown on 6 March under these headers: {shown}")
