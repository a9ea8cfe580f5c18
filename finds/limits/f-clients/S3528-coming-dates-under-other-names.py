"""S3528: dates that `released` would hide are still passed over under the name `rel_date`. The control names the column `released`."""
from cluster import *

with Cluster(1) as c:
    c.clock(c.now + 60)
    shown = []
    for head, date in [("", "2026-03-06T23:00:00Z"), ("", "2026-04"), ("", "20260401"), ("", "01-Apr-2026"), ("released,", ",2026-04-01")]:
        head, date = ("released", date.lstrip(",")) if CONTROL else (head + "rel_date", date)
        c.http("/v1/catalogue/remove", "operator", {})
        code, _ = c.http("/v1/catalogue", "operator", f"track,title,{head}\nnew,Secret,{date}\n".encode(), kind="text/csv")
        print(head, date, code)
        if b"Secret" in c.http("/v1/counts", track="new", region="US")[1]:
            shown.append((head, date))
    verdict(shown, f"at 05:01 on 6 March an analyst reads the title with {shown}")
