"""H3023: an export whose node freezes during a download stands still for two minutes, and without --follow then fails.

Promise: "A command learns of other nodes from the first that answers, and turns to them if that one is down, is silent for 7 s or
has a bad certificate" (commands.md; CLI14).
Trigger: one of three nodes is paused, or loses its power or network, while `export --from` downloads a release from it.
Expected: the export goes on at another node within about 7 s; this script allows 60.
Got: nothing for 120 s. The export with --follow then goes on, and the one without exits with 1.
Control: the node is paused between two downloads.
"""
import os
import subprocess
import sys
import time

sys.path.insert(0, os.environ.get("BUGS", "bugs"))
from cluster import CONTROL, EXACT, HOME, Cluster, stamp, until, verdict

KEYS, MINUTES = 30_000, 6

with Cluster(config=EXACT + "[caps]\npoints = 4\nper_key = 1\n") as c:
    c.begin()
    first, plays = c.now, c.root / "plays.csv"
    plays.write_text("event_id,user,track,region,time\n" + "".join(
        f"1,{key}-{i},trk:{key}{'x' * 500},US,{stamp(c.now)}\n" for key in range(KEYS) for i in range(8)))
    c.run("send", plays, check=True)
    c.clock(first + 60 * MINUTES)
    results = []
    for options in (["--follow"], []):
        out = c.root / f"releases{len(results)}"
        export = subprocess.Popen(
            [str(HOME / "bin/hushcount"), "export", "--from", stamp(first), "--to", stamp(c.now - 60), "--out", str(out), *options,
             "--url", "http://" + c.address("n1")], stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True,
            env=os.environ | {"HUSHCOUNT_TOKEN": c.tokens["analyst"], "HUSHCOUNT_JAVA_OPTS": "-Xmx256m -XX:ActiveProcessorCount=2"})

        def sizes():
            try:
                return [file.stat().st_size for file in out.glob(".*")]
            except FileNotFoundError:
                return [-1]

        def is_the_moment():
            if CONTROL:
                return any(out.glob("2*")) and sizes() in ([], [0])
            return any(0 < size < 4 << 20 for size in sizes())
        try:
            while not is_the_moment():
                if export.poll() is not None:
                    raise RuntimeError("the export ended too soon: " + export.stderr.read())
                time.sleep(0.0002)
            c.pause("n1")
            began = time.time()
            until(lambda: export.poll() is not None, 200)
            results.append((round(time.time() - began), export.poll(), len(list(out.glob("2*")))))
        finally:
            export.kill()
        others = c.http("/v1/counts", node="n2", track="trk", region="US", minute=stamp(first))[0]
        print(options, "(seconds, exit code, files):", results[-1], export.stderr.read().strip(), "| n2 answers", others, flush=True)
        c.resume("n1")
        c.healthy()
    verdict(any(took > 60 or code != 0 for took, code, _ in results), f"(seconds, exit code, files of {MINUTES}): {results}")
