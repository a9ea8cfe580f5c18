"""S3060: a new record without a date is shown at once if its track is already out, so a coming album leaks.

Promise (catalogue.md): "Once the catalogue has dates, a new record needs one in an update, and in a whole file if all stored records have one."
Trigger: a single is out. An update, or with --store the whole file, puts it on a coming album too, and that record's date is empty.
Expected: it is refused, or the album stays hidden. Got: exit 0, no warning, and every analyst finds the album.
Control: the undated record is of a new track.
"""
import os
import sys

sys.path.insert(0, os.environ.get("BUGS", "bugs"))
from cluster import *

COLUMNS, SINGLE = "track,title,artist,album,released\n", "hit,Hit,Ada,Hit (Single),2025-11-07\n"
with Cluster(nodes=1) as c:
    file = c.root / "catalogue.csv"
    file.write_text(COLUMNS + SINGLE)
    c.run("admin", "catalogue", "store", file, check=True)
    file.write_text(COLUMNS + SINGLE + "deep,Deep,Ada,Surprise,2026-04-01\n" + f"{'new' if CONTROL else 'hit'},Hit,Ada,Surprise,\n")
    done = c.run("admin", "catalogue", "store" if "--store" in sys.argv else "update", file)
    print(done.returncode, done.stdout, done.stderr)
    seen = c.call("/v1/catalogue/names", search="surprise")["names"]
    verdict(seen, f"on 6 March, an analyst's search for the album of 1 April finds {seen}")
