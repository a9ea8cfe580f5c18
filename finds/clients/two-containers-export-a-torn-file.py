"""A3021: two exports in containers write the same draft, and a release's file appears empty or with a hole.

Promise: "A file appears only once it is complete" (export --help; REL12), and a release is never partial (the brief).
Trigger: two containers run `export --follow` into one volume, as a spare does, or the old and the new one in a rolling update. Each is
process 1 of its container.
Expected: whoever reads a file as soon as it appears gets the whole release, and both exports go on.
Got: files that are empty, cut short or full of zero bytes, and an export that ends with "does not exist".
Control: the same two exports without process namespaces, so with different ids.
Needs root and unshare. Run it from the project's root.
"""
import os
import signal
import subprocess
import sys
import threading
import time

sys.path.insert(0, os.environ.get("BUGS", "bugs"))
from cluster import CONTROL, HOME, Cluster, event, stamp, until, verdict

KEYS, MINUTES = 10_000, 40

with Cluster(nodes=1) as c:
    c.begin()
    plays = c.root / "plays.csv"
    plays.write_text("event_id,user,track,region,time\n" + "".join(
        f"1,{key}-{i},trk:{key},US,{stamp(c.now)}\n" for key in range(KEYS) for i in range(100)))
    c.run("send", plays, check=True)
    c.clock(c.now + 60)
    out, exports, seen, torn, ended, done = c.root / "releases", [None, None], set(), [], [], threading.Event()

    def supervise():
        for i, process in enumerate(exports):
            if process is None or process.poll() is not None:
                if process:
                    ended.append(process.stderr.read().strip())
                exports[i] = subprocess.Popen(
                    [*([] if CONTROL else ["unshare", "--pid", "--fork", "--mount-proc", "--kill-child"]),
                     str(HOME / "bin/hushcount"), "export", "--follow", "--out", str(out), "--dir", str(c.dir)],
                    stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True, start_new_session=True,
                    env=os.environ | {"HUSHCOUNT_JAVA_OPTS": "-Xmx256m -XX:ActiveProcessorCount=1 -XX:-UsePerfData"})

    def load():
        """A loader that takes each file once, as soon as it is there."""
        while not done.wait(0.005):
            for file in sorted(set(out.glob("2*.ndjson")) - seen):
                text = file.read_bytes()
                seen.add(file)
                if text.count(b"\n") != KEYS or b"\0" in text:
                    torn.append((file.name, text.count(b"\n"), text.count(b"\0")))

    try:
        supervise()
        threading.Thread(target=load, daemon=True).start()
        until(lambda: seen, 60, "the first file")
        for _ in range(MINUTES):
            time.sleep(1)
            supervise()
            c.clock(c.now + 60)
        time.sleep(3)
    finally:
        done.set()
        for process in exports:
            if process and process.poll() is None:
                os.killpg(process.pid, signal.SIGKILL)
                process.wait()
    print(f"{len(ended)} exports ended:", *ended[:2], sep="\n  ")
    verdict(torn, f"{len(torn)} of {len(seen)} files of {KEYS} rows appeared incomplete; (name, lines, zero bytes): {torn[:4]}")
