"""A3022: a CSV row that a killed writer left unfinished is counted, and counts again when the input is sent in full.

Promise: "Sending a file again is safe: what was counted comes back as a duplicate" (send --help; CLI9), and "a line that is probably
not what its writer meant is invalid" (events.md). An event counts exactly once (the brief).
Trigger: `writer | hushcount send -`, and the writer is killed. Its output is buffered, so the pipe ends inside a row. The job is run
again. Each writer here has 300 rows, and the last column is the listener, or the track.
Expected: the unfinished row is refused or at least named, and each track ends with its 300 plays.
Got: exit 0 and no word. With the listener last, the play counts twice, once for a listener whom the cut made up. With the track
last, it counts for another track, and its resend is a `duplicate`.
Control: the same rows as NDJSON, where the cut row is invalid.
"""
import json
import os
import subprocess
import sys

sys.path.insert(0, os.environ.get("BUGS", "bugs"))
from cluster import CONTROL, HOME, Cluster, stamp, verdict

WRITER = """
import os, signal, sys
text = sys.stdin.buffer.read()
sys.stdout.buffer.write(text[:int(sys.argv[1])])  # as far as its buffer had been flushed
sys.stdout.flush()
os.kill(os.getpid(), signal.SIGKILL)
"""

with Cluster(nodes=1) as c:
    c.begin()
    named = []
    for track, columns in (("trk:5501", "event_id,time,region,track,user"), ("trk:7712", "event_id,time,region,user,track")):
        rows = [{"event_id": f"{track}/{i}", "time": stamp(c.now), "region": "US", "track": track, "user": f"u{100_000 + i}"}
                for i in range(300)]
        lines = ([json.dumps({name: row[name] for name in columns.split(",")}) for row in rows] if CONTROL
                 else [columns, *(",".join(row[name] for name in columns.split(",")) for row in rows)])
        file = c.root / "plays"
        file.write_text("".join(line + "\n" for line in lines))
        writer = subprocess.Popen([sys.executable, "-c", WRITER, str(len("\n".join(lines[:150])) - 2)],
                                  stdin=open(file), stdout=subprocess.PIPE)
        cut = c.run("send", "-", "--json", stdin=writer.stdout)
        writer.wait()
        whole = c.run("send", file, "--json", check=True)
        named.append(bool(cut.returncode or "150" in cut.stderr))
        print(f"{columns}\n  cut: exit {cut.returncode} {cut.stdout.strip()} {cut.stderr.strip()}\n  again: {whole.stdout.strip()}")
    c.clock(c.now + 60)
    counts = {track: c.count(track) for track in ("trk:5501", "trk:7712", "trk:77")}
    verdict(list(counts.values()) != [300, 300, 0] and not all(named), f"300, 300 and 0 plays were published as {counts}")
