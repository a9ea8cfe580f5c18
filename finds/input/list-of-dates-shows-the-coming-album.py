"""S3061: in a record with several albums and dates, every album gets the earliest date. An operator's export is such a file.

Promise (catalogue.md): a record is hidden until its `released`, and "What `export` writes can be stored as a catalogue too".
Issue 77: a date that is ambiguous never means "released".
Trigger: a single of 2025 is also on an album of 1 April. The operator exports a release, and stores that file as the catalogue.
With --lists, the operator stores {"album": ["Hit (Single)", "Surprise"], "released": ["2025-11-07", "2026-04-01"]} in its place.
Expected: it is refused, or the album stays hidden. Got: exit 0, no word about the embargo, and every analyst finds the album.
Control: the first file, which has a record for each album, is stored again.
"""
import os
import sys

sys.path.insert(0, os.environ.get("BUGS", "bugs"))
from cluster import *

with Cluster(nodes=1) as c:
    c.begin()
    file = c.root / "catalogue.csv"
    file.write_text("track,title,artist,album,released\nhit,Hit,Ada,Hit (Single),2025-11-07\nhit,Hit,Ada,Surprise,2026-04-01\n")
    c.run("admin", "catalogue", "store", file, check=True)
    seen = lambda: c.call("/v1/catalogue/names", search="surprise")["names"]
    assert not seen()
    if "--lists" in sys.argv and not CONTROL:
        file = c.root / "lists.ndjson"
        file.write_text(json.dumps({"track": "hit", "title": "Hit", "artist": "Ada", "album": ["Hit (Single)", "Surprise"],
                                    "released": ["2025-11-07", "2026-04-01"]}))
    elif not CONTROL:
        c.send([event(i, i, c.now, "hit") for i in range(300)])
        c.clock(c.now + 60)
        file = c.root / "export.csv"
        c.run("export", "--out", file, check=True, env=os.environ | {"HUSHCOUNT_TOKEN": c.tokens["operator"]})
    done = c.run("admin", "catalogue", "store", file)
    print(file.read_text(), done.returncode, done.stdout, done.stderr)
    verdict(seen(), f"on 6 March, an analyst's search for the album of 1 April finds {seen()}")
