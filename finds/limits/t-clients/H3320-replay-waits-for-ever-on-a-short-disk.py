#!/usr/bin/env python3
"""H3320. replay and admin import never end if the temporary folder's disk is within the node's reserve, and do not name the disk.

Needs root, and shared/bugs on PYTHONPATH. Trigger: 1,000 events (50 kB), and a temporary disk of 400 MiB with 45 MiB free.
The control has 100 MiB free. Expected: each command ends within 100 s, with its result or with a failure that names the disk.
"""
from cluster import *

with Cluster(1) as c:
    disk, plays = c.root / "disk", c.root / "plays.ndjson"
    disk.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=400m", "none", disk], check=True)
    try:
        subprocess.run(["fallocate", "-l", "300M" if CONTROL else "355M", disk / "others"], check=True)
        plays.write_text("".join(json.dumps(event(n, n, "2026-03-01T12:00:00Z")) + "\n" for n in range(1000)))
        options, bad = os.environ | {"HUSHCOUNT_JAVA_OPTS": f"-Djava.io.tmpdir={disk} -Xmx768m", "TMPDIR": str(disk)}, []
        for name, words in {"replay": ["replay", plays, "--out", c.root / "out", "--every", "1d"],
                            "import": ["admin", "--dir", c.dir, "import", plays, "--from", "2026-03-01", "--to", "2026-03-01"]}.items():
            with open(c.root / "said", "w+") as said:
                command = subprocess.Popen([HOME / "bin/hushcount", *words], stdout=said, stderr=said, env=options)
                hangs = not until(lambda: command.poll() is not None, 100)
                command.terminate()
                command.wait()
                text = (c.root / "said").read_text().replace(str(disk), "")
            print(name, "still runs" if hangs else f"exited with {command.returncode}", text[-250:], flush=True)
            if hangs or command.returncode and not any(word in text for word in ("disk", "space", "room")):
                bad.append(name)
    finally:
        subprocess.run(["umount", "-l", disk])
    verdict(bad, f"{bad} did not end" if bad else "both ended")
