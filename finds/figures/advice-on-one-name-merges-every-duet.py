#!/usr/bin/env python3
"""One artist named in braces refuses the catalogue, and the refusal's advice makes every duet one artist, with no warning.

Promise (catalogue.md): `Ada; Bo` is two artists, and a track counts whole for each.
Trigger: a CSV with duets and the real name `{dps}`. 6.0.0 stored it rightly. It is now refused: "Give --split artist= if it is a name".
Expected: Ada has 1,500 plays, or a warning. Got: 500, good. The control leaves that name out.
"""
import re

from common import CONTROL, DAY, HOUR, Service, verdict

with Service() as c:
    file = c.root / "tracks.csv"
    file.write_text("track,artist\nsolo,Ada\nduet,Ada; Bo\nother," + ("dps" if CONTROL else "{dps}") + "\n")
    done = c.run("admin", "catalogue", "store", file)
    print(done.stdout + done.stderr)
    if done.returncode and (advice := re.search(r"--split (artist=) if it is a name", done.stderr)):
        done = c.run("admin", "catalogue", "store", file, "--split", advice[1])
        print(done.stdout + done.stderr)
    if done.returncode or "Ada; Bo" in done.stdout + done.stderr:
        verdict(False, "the operator is not misled")
    c.clock(DAY + HOUR)
    c.count_all(c.plays(500, c.now, "solo") + c.plays(1000, c.now, "duet"))
    c.clock(DAY + 2 * HOUR)
    count = c.call("/v1/counts", artist="Ada", region="US")["count"]
    verdict(count != 1500, f"Ada's 1,500 plays read {count}")
