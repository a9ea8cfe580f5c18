#!/usr/bin/env python3
"""points.py NODES SEED SECONDS FAULTS: records HTTP load and reads while faults strike at single file calls, and judges the record.
FAULTS: crash,crashall,nospc,rio,wio,mfile,stall (one node; ALL=1: every node) and kill,term,pause,pauseall,killall,grow. Run from the project's root."""
import sys, os, random, threading, mmap, struct, collections, gc, traceback, bisect, resource
sys.path.insert(0, "bugs")
from cluster import *
gc.disable()
NODES, seed, secs, FAULTS = int(sys.argv[1]), int(sys.argv[2]), int(sys.argv[3]), sys.argv[4].split(",")
env = os.environ.get; RATE = int(env("RATE", 4000)); POINTS, PER = int(env("POINTS", 150)), 4; R = random.Random(seed)
MODES = dict(crash=1, nospc=2, rio=3, mfile=4, stall=5, wio=6, crashall=7, stat=8, threads=9, reset=10, nomap=11)
CONF = EXACT + f'[caps]\npoints={POINTS}\nper_key={PER}\n[[rollups]]\nkey=["region"]\nshare=0.1\npoints=10\nper_key=1\n' + env("MORE", "")
class C(Cluster):
    def start(s, *names):
        for n in names: super().start(n, wrapper=("env", "LD_PRELOAD=" + env("SHIM", "/tmp/tcore/faults5.so"), f"FAULTS={s.root}/ctl", f"FAULT_NODE={n[1:]}", f"FAULT_ROOT={s.folder(n)}/", f"FAULT_LOG={s.root}/faults"))
c = C(NODES, CONF, "2026-03-06T20:00:00Z", memory=int(env("MEM", 1024)) << 20)
(c.root / "ctl").write_bytes(bytes(200000)); ctl = mmap.mmap(os.open(c.root / "ctl", os.O_RDWR), 0)
def arm(mode=0, nodes=0, ppm=0, budget=0): ctl[4:20] = struct.pack("4i", nodes, ppm, 0, budget); ctl[:4] = struct.pack("i", mode)
t0 = time.time(); V = collections.Counter(); N = collections.Counter(); stop = threading.Event(); over = threading.Event(); lock = threading.Lock()
clk = [c.now, c.now]; first = int(c.now); newest = [0]; acked = [time.time()]; pending = {}; done = []; seen = {}; serving = list(c.names)
def say(*a): print(f"[{time.strftime('%H:%M:%S')} {stamp(clk[0])[8:16]}]", *a, flush=True)
def bad(kind, *w):
    V[kind] += 1
    if V[kind] <= 3: say("VIOLATION", kind, *[str(x)[:1800] for x in w])
mins = {}
def minute(s): return mins.get(s) or mins.setdefault(s, int(seconds(s)))
REG = ["US", "DE", "BR"]; HOT = 40
def body(evs): return "".join(f'{{"event_id":"{i}","user":"u{u}","track":"t{t}","region":"{REG[u%3]}","time":"{at}"}}\n' for i, u, t, at in evs).encode()
def settle(evs, r):
    """Each event's (status, minute, whether a try stayed open, clock before, clock after)."""
    out = [None] * len(evs); todo = list(range(len(evs))); opened = False; lo = clk[0]
    while todo and not over.is_set():
        code, text = c.http("/v1/events", "ingest", body(evs[i] for i in todo), "application/x-ndjson", node=r.choice(serving), timeout=12); N[f"ingest {code}"] += 1
        if code not in (0, 200, 207, 429, 503): bad("INGEST_CODE", code, text)
        for i, x in zip(todo, json.loads(text).get("results", []) if text else []):
            if x["status"] != "retry": out[i] = (x["status"], minute(x["minute"]) if "minute" in x else 0, opened, lo, clk[1])
        todo = [i for i in todo if out[i] is None]; opened = True
        if todo: time.sleep(.3)
    if not todo: acked[0] = time.time()
    return out
def producer(k):
    r = random.Random(seed * 10 + k); n = 0; mine = []
    while not stop.is_set():
        s = time.time()
        with lock: now = pending[k] = clk[1]
        ats = [stamp(clk[0] + d) for d in (0, 0, 0, 0, 0, -100, -400, 130)]
        evs = [(f"{k}-{n}-{j}", r.randrange(300) if r.random() < .05 else r.randrange(200000), r.randrange(HOT) if r.random() < .6 else HOT + r.randrange(30000), r.choice(ats)) for j in range(RATE // 6)]; n += 1
        out = settle(evs, r); done.append((evs, out)); mine.append((evs, out, now))
        mine = [m for m in mine if now + 3000 < (m[2] - 3300) // 86400 * 86400 + 86400 + 3600 or m[2] == now]
        old, was, _ = r.choice(mine); ks = [j for j in range(0, len(old), 3) if was[j] and was[j][1]]
        for j, x in zip(ks, settle([old[j] for j in ks], r)):
            N["resends"] += 1
            if x and x[:2] != ("duplicate", was[j][1]): bad("RESEND", old[j], was[j], x)
        del pending[k]; time.sleep(max(.02, .5 - (time.time() - s)))
def clockwork():
    r = random.Random(seed)
    while not stop.wait(float(env("TICK", .7))):
        tod = clk[0] % 86400; step = r.choice([20, 60, 60, 200, 600]) if tod > 84600 or tod < 4200 else r.choice([60, 60, 300, 1500, 2400, 2400])
        with lock: clk[1] = want = max(clk[1], min(clk[0] + step, min(list(pending.values()), default=1e18) + 2400, max(newest[0], first) + 40000))
        if c.http("/v1/admin/clock", "operator", {"now": stamp(want)}, node=r.choice(serving), timeout=5)[0] in (200, 204): clk[0] = want
def note(x, m, how):
    k = (x.get("track"), x["region"], m); v = tuple(x.get(f) for f in ("count", "low", "high", "estimate", "estimate_low", "estimate_high", "listed")); N["rows"] += 1
    if how == "list": v = v[:-1] + (True,)
    if seen.setdefault(k, v) != v: bad("VALUE_CHANGED", k, stamp(m), seen[k], v, how)
KEYS = [{"track": f"t{t}", "region": g} for t in range(HOT) for g in REG]; lists = {}
def reader():
    r = random.Random(seed)
    while not over.wait(.15):
        floor = newest[0]; code, text = c.http("/v1/releases/latest", node=r.choice(serving), timeout=7); N[f"latest {code}"] += 1
        if code == 200:
            m = minute(json.loads(text)["minute"])
            if m < floor: bad("LATEST_BACK", stamp(m), stamp(floor))
            if m + 60 > clk[1]: bad("EARLY_RELEASE", stamp(m))
            newest[0] = max(m, floor)
        elif code not in (0, 429, 503) and floor: bad("LATEST_CODE", code, text)
        if not newest[0]: continue
        m = r.choice([newest[0], r.randrange(first, newest[0] + 1, 60), r.choice(list(lists) or [first])]); g = dict(node=r.choice(serving), timeout=7); look = r.random() < .5
        code, text = c.http("/v1/counts", body={"minute": stamp(m), "keys": r.sample(KEYS, 20)}, **g) if look else c.http(f"/v1/releases/{stamp(m)}/counts", **g); N[f"read {code}"] += 1
        if code not in (0, 200, 429, 503) and not (code == 410 and "retention" in CONF): bad("READ_CODE", code, stamp(m), text)
        if code != 200: continue
        rows = json.loads(text)["rows"] if look else [json.loads(l) for l in text.splitlines()]
        for x in rows: note(x, m, "look" if look else "list")
        if not look and lists.setdefault(m, ks := [(x["track"], x["region"]) for x in rows]) != ks: bad("LIST_CHANGED", stamp(m), len(ks), len(lists[m]))
def revive(expected=False):
    dead = [n for n, p in c.processes.items() if p.poll() is not None]
    if dead and struct.unpack("i", ctl[12:16])[0]: dead = list(c.processes); c.kill(*dead); ctl[12:16] = bytes(4)
    for n in dead:
        p = c.processes.get(n); N["restarts"] += 1
        if p and p.returncode != -9: say("exited", n, p.returncode, c.log(n)[-300:]); N["exits"] += 1
        if n in serving or not p or p.returncode == -9: c.start(n)
        else: c.kill(n)
def recovers(patience):
    s = time.time(); target = clk[0] // 60 * 60 - 60
    def ok():
        revive()
        if not (newest[0] >= target and (acked[0] > s or stop.is_set())): return False
        for n in serving:
            if c.http("/readyz", node=n, timeout=3, sound="true")[0] != 200: return False
        code, text = c.http("/v1/status", "operator", node=serving[0], timeout=7)
        return code == 200 and all(x["state"] == "up" or x["id"] not in serving for x in json.loads(text)["nodes"])
    return until(ok, patience), time.time() - s
def spawn(f, *a):
    def run():
        try: f(*a)
        except Exception: bad("HARNESS", traceback.format_exc())
    t = threading.Thread(target=run, daemon=True); t.start(); return t
with c:
    say("up", c.root); ts = [spawn(producer, k) for k in range(3)] + [spawn(clockwork)]; spawn(reader); time.sleep(3); end = time.time() + secs
    while time.time() < end and not V:
        f = R.choice(FAULTS); who = list(c.processes) if env("ALL") or f.endswith("all") else [R.choice(serving)]; N["fault " + f] += 1
        if f in MODES:
            if env("AT_START"): c.kill(*who, sign=R.choice([signal.SIGKILL, signal.SIGTERM])); c.start(*who)
            arm(MODES[f], sum(1 << int(n[1:]) for n in who), 20000 if f == "reset" else int(env("PPM", 300000)), R.choice([1, 2]) if "crash" in f else 200 if f == "reset" else R.choice([1, 3, 10])); e = time.time() + 12
            while time.time() < e and struct.unpack("i", ctl[16:20])[0] > 0: time.sleep(.2); revive()
            time.sleep(.3); revive(); arm()
        elif f in ("fsize", "nofile"):
            kind = resource.RLIMIT_FSIZE if f == "fsize" else resource.RLIMIT_NOFILE; hard = resource.getrlimit(kind)[1]; e = time.time() + 8; size = R.choice([20, 600, 4096, 5000, 20480, 70000, 300000]); say(f, who, size)
            def limit(v):
                for n in who:
                    try: resource.prlimit(c.processes[n].pid, kind, (v, hard))
                    except ProcessLookupError: pass
            while time.time() < e:
                limit(size if f == "fsize" else 10); time.sleep(R.uniform(0, 2) if f == "fsize" else R.choice([.002, .02, .3])); limit(hard); time.sleep(R.uniform(0, .5))
        elif f in ("kill", "killall", "term", "termall"): c.kill(*who, sign=signal.SIGTERM if "term" in f else signal.SIGKILL); c.start(*who)
        elif f.startswith("pause"): [c.pause(n) for n in who]; time.sleep(R.choice([2, 16, 35, 65])); [c.resume(n) for n in who]
        elif f == "grow":
            if time.time() - t0 < 45: continue
            st = c.call("/v1/status", "operator", node=serving[-1]); here = {x["id"] for x in st["nodes"]}
            for n in [n for n in c.processes if n not in here]: c.kill(n); shutil.rmtree(c.folder(n)); say("left", n)
            if len(here) > len(serving): continue
            if len(serving) >= int(env("MOST", 4)):
                d = c.run("admin", "drain", serving[0]); say("drain", serving[0], d.returncode, d.stderr[-200:])
                if not d.returncode: serving.pop(0)
                continue
            n = f"n{len(c.names) + 1}"; d = c.run("admin", "add-node", c.address(n)); say("add-node", d.returncode, d.stderr[-200:])
            if not d.returncode: c.names.append(n); c.start(n); serving.append(n)
            continue
        ok, took = recovers(100)
        if took > 20: say("after", f, who, "recovery took", round(took))
        if not ok: bad("NO_RECOVERY", f, who, stamp(newest[0]), round(time.time() - acked[0]), c.run("status").stdout)
    for n in c.names:
        if n in c.processes and n not in serving: c.processes[n] = c.processes.pop(n)
    stop.set(); [t.join(5 if V else 60) for t in ts]
    if not V["NO_RECOVERY"]:
        clk[1] += 400; c.clock(clk[1], patience=100); clk[0] = clk[1]; last = int(clk[1] // 60 * 60 - 60); over.set()
        s = c.run("status", "--wait", "150s")
        if s.returncode: bad("UNSETTLED", s.stdout, s.stderr)
        for d in range(first // 86400 + (0 if "retention" not in CONF else max(0, (last - first) // 86400)), last // 86400 + 1):
            a, b = max(first, d * 86400), min(last, d * 86400 + 86340)
            try:
                for keys in (R.sample(KEYS, 12), [{"region": g} for g in REG]):
                    for x in c.call("/v1/series", body={"from": stamp(a), "to": stamp(b), "keys": keys}, timeout=60, patience=40)["rows"]: note(x, minute(x["minute"]), "sweep")
                for x in c.call("/v1/counts", body={"minute": stamp(b), "keys": KEYS + [{"track": f"t{t}", "region": g} for t in range(HOT, HOT + 6000) for g in REG]}, timeout=60, patience=40)["rows"]: note(x, b, "tail")
            except Exception as e: bad("UNREADABLE", stamp(a), e, c.run("status").stdout)
    over.set(); [t.join(15) for t in ts]; counts = collections.defaultdict(list); slack = collections.Counter(); plays = collections.defaultdict(collections.Counter); firsts = collections.defaultdict(list); capped = []; unsure = set()
    for evs, out in done:
        for (i, u, t, at), x in zip(evs, out):
            N[x[0] if x else "unanswered"] += 1
            if x and x[1]:
                m = x[1]; counts[f"t{t}", REG[u % 3]].append(m); plays[u, m // 86400][t] += 1; firsts[u, m // 86400].append(m)
                if m < minute(at) // 60 * 60 or m + 60 <= x[3] or m > max(minute(at), x[4]): bad("WRONG_MINUTE", i, at, x)
            elif x and x[0] != "capped": bad("REFUSED", i, at, x)
            elif not x or (x[2] and x[3] // 86400 != (x[4] + 600) // 86400): slack[f"t{t}", REG[u % 3]] += 1; slack[None, REG[u % 3]] += 1; unsure.add(u)
            elif x[3] // 86400 == (x[4] + 130) // 86400: capped.append((u, int(x[3] // 86400), t))
    cost = {k: sum(v * v for v in p.values()) for k, p in plays.items()}
    for k, p in plays.items():
        if cost[k] > POINTS or max(p.values()) > PER: bad("CAP_PASSED", k, p)
        counts[None, REG[k[0] % 3]].append(min(firsts[k])); counts["hi", REG[k[0] % 3]].append(max(m for m in firsts[k] if m <= min(firsts[k]) + 180))
    for u, d, t in capped:
        n = plays[u, d][t]
        if POINTS <= 1000 and u not in unsure and n < PER and cost.get((u, d), 0) + 2 * n + 1 <= POINTS: bad("CAPPED_BUT_FITS", u, d, t)
    for v in counts.values(): v.sort()
    def upto(k, m): v = counts.get(k, ()); return bisect.bisect_right(v, m) - bisect.bisect_left(v, m // 86400 * 86400)
    for (t, g, m), v in list(seen.items()):
        N["counts judged"] += 1
        if not upto((t or "hi", g), m) <= v[0] <= upto((t, g), m) + slack[t, g]: bad("WRONG_COUNT", t, g, stamp(m), v[0], upto((t, g), m))
    say("RESULT", dict(V) or "held", dict(sorted(N.items())), "injected", len((c.root / "faults").read_text().splitlines()))
    out = pathlib.Path(env("OUT", "/tmp/tcore/out")) / f"points-{seed}"; out.mkdir(parents=True, exist_ok=True)
    for f in [*c.root.glob("*.log"), c.root / "faults"]: shutil.copy(f, out)
    if V: os.environ["KEEP"] = "1"
sys.exit(1 if V else 0)
