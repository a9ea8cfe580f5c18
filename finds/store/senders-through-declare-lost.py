"""`send`, the Python client and HTTP wait for a lost shard through `declare-lost`, and the written-off nodes return at once. Counts must be exact.

ABANDON=1 gives `abandon-day` in its place: then nothing may be called counted that is not published.
"""
from storing import *

sys.path.insert(0, str(HOME / "python"))
import hushcount

ABANDON, N = os.environ.get("ABANDON"), 60_000
with Small(5, EXACT + "[caps]\nexpected_events = 20\n", mib=1024, clock="2026-03-06T22:40:00Z") as c:
    c.send(plays("before", 5000, c.now, track="before"))
    c.clock(c.now + 60)
    leader = status(c)["controller"]
    shards = collections.defaultdict(list)
    for folder in sorted(c.dir.glob("nodes/*/data/raft/[1-9]*")):
        shards[int(folder.name)].append(folder.parts[-4])
    dead = next(nodes for nodes in shards.values() if leader not in nodes)[1:]
    time.sleep(2)
    c.kill(*dead)
    (c.root / "in.ndjson").write_text("".join(json.dumps(e) + "\n" for e in plays("file", N, c.now, track="file")))
    results = {}

    def python():
        client = hushcount.Client(f"http://{c.address(leader)}", token=c.tokens["ingest"])
        results["python"] = collections.Counter(v.status for v in client.send(plays("py", N, c.now, track="py")))

    def send():
        results["send"] = c.run("send", c.root / "in.ndjson", timeout=400)
    threads = [threading.Thread(target=work, daemon=True) for work in (python, send)]
    [t.start() for t in threads]
    time.sleep(12)
    c.http("/v1/admin/clock", "operator", {"now": stamp(c.now + 60)}, node=leader, timeout=1)
    if ABANDON:
        until(lambda: "is abandoned" in c.run("admin", "abandon-day").stdout, 150, "the abandonment")
        c.start(*dead)
        c.clock("2026-03-07T00:02:00Z")
    else:
        until(lambda: "goes on from" in (done := c.run("admin", "recover", "--confirm", "declare-lost")).stdout or say(said(done)), 150, "the order")
        c.start(*dead)
    [t.join(120) for t in threads]
    say(results.get("python"), results["send"].returncode, results["send"].stdout[-500:], results["send"].stderr[-700:])
    c.clock(c.now + 180)
    until(lambda: c.clock(c.now + 60) or not c.run("status", "--wait", "10s").returncode, 120, "the moves")
    got = {track: c.count(track) for track in ("before", "file", "py")}
    again = None if ABANDON else collections.Counter(v["status"] for v in c.send(plays("file", 5000, c.now, track="file")))
    acknowledged = results["python"]["counted"] + results["python"]["duplicate"]
    verdict(acknowledged > 0 if ABANDON else got != {"before": 5000, "file": N, "py": N}, f"{got}, resent {again}, {problems(c)}")
