"""3091: for one wrong bit in a manifest, `admin backup` overwrites a sound file of a day of which it has the last copy.

Promise (reference/backups.md): each run "checks and mends the days that are already there, also expired ones".
Trigger: a day has expired. One bit of its manifest.json flips, in a file's length. The nightly backup runs.
Expected: the files stay as they are, and the day can be restored. Got: the file is cut short, and the restore fails.
Control: the same bit flips, and no backup runs.
"""
from storing import *

DAY = "2026-03-06"

with Cluster(nodes=1, config=EXACT + "[retention]\ndays = 1\n", clock=f"{DAY}T23:55:00Z") as c:
    c.send(plays("a", 200, c.now))
    c.clock("2026-03-07T00:05:00Z")
    backup = back_up(c)
    c.clock("2026-03-08T00:05:00Z")
    back_up(c)
    assert read(c, DAY)[0] == 410
    manifest, file = backup / DAY / "manifest.json", backup / DAY / f"{DAY}.0"
    sound, text = file.read_bytes(), bytearray(manifest.read_bytes())
    digits = re.search(rb'"%s"\s*:\s*\{\s*"bytes"\s*:\s*(\d+)' % file.name.encode(), text)
    at = next(at for at in reversed(range(*digits.span(1))) if text[at] != ord("0"))
    text[at] &= text[at] - 1
    manifest.write_bytes(text)
    night = "did not run" if CONTROL else said(c.run("admin", "backup", backup))
    apply(c, EXACT + "[retention]\ndays = 30\n")
    restore = c.run("admin", "restore", backup)
    until(lambda: c.http("/v1/top", minute=DAY)[0] == 200, 10)
    top = c.http("/v1/top", minute=DAY)[0]
    verdict(file.read_bytes() != sound or top != 200,
            f"the backup {night}; the file had {len(sound)} bytes, and has {file.stat().st_size}; the restore {said(restore)}; the day's top gives {top}")
