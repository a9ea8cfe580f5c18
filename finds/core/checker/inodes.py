#!/usr/bin/env python3
"""inodes.py PART PARTS: for each kind of path, one start during which every call on it gives EIO, and then a sound start. Nothing may be lost."""
import sys, mmap, struct, re
sys.path.insert(0, "bugs")
from cluster import *
part, parts = map(int, sys.argv[1:3]); tried = set(); end = time.time() + int(os.environ.get("SECONDS_", 500)); import zlib
while time.time() < end:
  with Cluster(1, EXACT + "[caps]\npoints=100\nper_key=4\n", "2026-03-06T23:57:00Z") as c:
    (c.root / "ctl").write_bytes(bytes(200000)); ctl = mmap.mmap(os.open(c.root / "ctl", os.O_RDWR), 0); acked = {}; values = {}; n = 0
    def send(patience=60):
        global n; n += 1; evs = [event(f"{n}-{j}", f"{n}-{j}", c.now) for j in range(200)]
        for e, v in zip(evs, c.send(evs, patience)): acked[e["event_id"]] = (e, v["minute"])
    def tick(): c.clock(c.now + 60, patience=40); values[c.now - 60] = c.count(minute=c.now - 60)
    for _ in range(4): send(); tick()
    c.clock(c.now + 3600); send(); tick(); time.sleep(3); send(); tick(); acked = {k: v for k, v in acked.items() if v[1] >= "2026-03-07"}
    while time.time() < end:
        send(); c.kill("n1"); kind = lambda p: re.sub(r"[0-9a-f]{12,}|\d+", "N", p.replace("raft/0", "raft/Z").replace("03-06", "Y"))
        paths = [p for p in sorted(str(p.relative_to(c.folder("n1"))) for p in c.folder("n1").rglob("*")) if kind(p) not in tried and zlib.crc32(kind(p).encode()) % parts == part and "scratch" not in p and "tls" not in p]
        if not paths: print("all tried"); sys.exit()
        p = paths[0]; tried.add(kind(p)); pattern = re.sub(r"counter/\d+", "counter/*", p).encode()
        ctl[32:256] = (b"* " + pattern + b"*").ljust(224, b"\0"); ctl[:20] = struct.pack("5i", 3, 2, 1000000, 0, 1 << 30); at = len(c.log("n1"))
        c.start("n1", wrapper=("env", "LD_PRELOAD=" + os.environ.get("SHIM", "/tmp/tcore/faults5.so"), f"FAULTS={c.root}/ctl", "FAULT_NODE=1", f"FAULT_ROOT={c.folder('n1')}/", f"FAULT_LOG={c.root}/faults"))
        until(lambda: c.processes["n1"].poll() is not None or c.http("/healthz")[0] == 200, 30); state = "exited"; wrong = []
        if c.processes["n1"].poll() is None:
            state = "ready" if until(lambda: c.http("/readyz")[0] == 200, 5) else "unready"; c.now += 60; c.http("/v1/admin/clock", "operator", {"now": stamp(c.now)}, timeout=2); time.sleep(1)
            for m, v in list(values.items())[::3]:
                code, text = c.http("/v1/counts", track="trk", region="US", minute=stamp(m), timeout=.5)
                if code not in (0, 503) and (code != 200 or json.loads(text)["count"] != v): wrong.append((stamp(m), code))
        c.kill("n1"); c.start("n1")
        try:
            tick(); want = len(acked)
            if values[c.now - 60] != want: wrong.append(("count", values[c.now - 60], want))
            wrong += [("changed", stamp(m)) for m, v in values.items() if c.count(minute=m, patience=15) != v]
            wrong += {("resend", v["status"]) for v in c.send([e for e, _ in acked.values()][::20], 20) if v["status"] != "duplicate"}
        except Exception as e: wrong.append((repr(e), c.run("status").stdout))
        print(time.strftime("%H:%M:%S"), p, state, "WRONG " + str(wrong) + "\n".join(l[:260] for l in c.log("n1")[at:].splitlines() if " ERROR " in l)[:1500] if wrong else "ok", flush=True)
        if wrong: break
