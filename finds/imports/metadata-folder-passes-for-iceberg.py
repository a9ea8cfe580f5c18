"""O3072: plain files are refused as "an Iceberg table" if any folder above them has metadata/*metadata.json*, and no option helps.

Promise: `admin import` reads what `send` reads (IMP1). 6.0.0 takes this input.
Trigger: data/exports/plays.ndjson, beside data/metadata/track_metadata.json. The control calls that file tracks.json.
Expected: the dry run passes, at least with --leave-out metadata. Got: "data/ is an Iceberg table ... Export the table to plain files".
"""
from common import *

with Cluster(nodes=1, config=EXACT + HINT) as c:
    c.clock("2026-03-06T05:02:00Z")
    file = lines(c.root / "data/exports/2026/plays.ndjson", plays("2026-03-04", 500))
    lines(c.root / "data/metadata" / ("tracks.json" if CONTROL else "track_metadata.json"), [{"track": "trk", "title": "One"}])
    for more in [], ["--leave-out", "metadata"]:
        done = c.run("admin", "import", file, "--from", "2026-03-04", "--to", "2026-03-04", "--dry-run", *more)
        print(said(done))
        if not done.returncode:
            break
    verdict(done.returncode != 0, "plain files beside a folder called metadata")
