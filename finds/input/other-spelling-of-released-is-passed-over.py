"""S3062: a column of dates such as `Released (ET)` or `embargoed_until` is passed over, and coming releases are shown.

Promise (issue 77, part 1): a date "under another spelling of its column never means released: the record stays hidden, or the
input is refused by name".
Trigger: a first catalogue whose column has a unit, a prefix or another ending; or `released` is null beside a `release_date`.
Expected: each is refused, or the album stays hidden. Got: each is stored, and every analyst finds the album.
Control: the names are `Released` and `release_date`.
"""
import os
import sys

sys.path.insert(0, os.environ.get("BUGS", "bugs"))
from cluster import *

NAMES = ["Released", "release_date"] if CONTROL else ["Released (ET)", "Released (YYYY-MM-DD)", "album_released", "embargoed_until", "Embargo"]
FILES = {name: f"track,album,{name}\nhit,Low Tide,2020-01-10\nnew,Surprise,2026-04-01\n" for name in NAMES}
if not CONTROL:
    FILES["null beside release_date"] = json.dumps({"track": "new", "album": "Surprise", "released": None, "release_date": "2026-04-01"})
with Cluster(nodes=1) as c:
    leaks = []
    for name, text in FILES.items():
        c.http("/v1/catalogue/remove", "operator", {})
        file = c.root / ("catalogue.ndjson" if text.startswith("{") else "catalogue.csv")
        file.write_text(text)
        done = c.run("admin", "catalogue", "store", file)
        print(name, done.returncode, done.stdout, done.stderr)
        leaks += [name] * (b"Surprise" in c.http("/v1/catalogue/records")[1])
    verdict(leaks, f"on 6 March, an analyst reads the album of 1 April with {leaks}")
