#!/usr/bin/python3
"""unshare -mn storm.py PROFILE SEED SECONDS [FAULTS]: load, overlapping faults, and a judge. Run as root from the project's root."""
import re, sys, os, random, threading, collections, traceback, hashlib, io, fcntl, struct, http.client, pickle
from cluster import *
import judge
prof, seed, secs = os.environ["PROFILE"], int(os.environ["SEED"]), int(os.environ["SECS"]); env = lambda k, d: int(os.environ.get(k, d))
VICTIM = os.environ.get("VICTIM", "n2"); FAULTS = os.environ["FAULTS"].split(","); PLAN = os.environ["PLAN"].split(); OLD = pathlib.Path(os.environ["OLD"]); MIXED = env("MIXED", 0); runs = {}
RATE, NODES, SPEED, LATE, EARLY, USERS, TRACKS, VOLUMES = env("RATE", 15000), env("NODES", 5), env("SPEED", 20), env("LATE", 1800), env("EARLY", 0), env("USERS", 30000), env("TRACKS", 20000), env("VOLUMES", 0)
OUT = pathlib.Path(os.environ["OUT"]); OUT.mkdir(parents=True, exist_ok=True)
assert os.getppid() <= 1 and "eth" not in open("/proc/self/net/dev").read(), "run me through /work/team/record"
sh = lambda s: subprocess.run(s, shell=True, check=True, stdout=subprocess.DEVNULL)
sh("ip link set lo up; nft add table inet t; nft add chain inet t o '{type filter hook output priority 0;}'")
if env("OWN_LOAD", 0): sh(f"cp /proc/stat {os.environ['TMPDIR']}/stat && mount --bind {os.environ['TMPDIR']}/stat /proc/stat")  # in this namespace the rest of the machine looks idle
def steal():
    """One node's made-up /proc/stat says that its host takes 70% of the time."""
    rest = open("/proc/stat").read().split("\n", 1)[1]; f = os.open(os.environ["TMPDIR"] + "/stolen", os.O_WRONLY | os.O_CREAT)
    for t in range(1, 10**6): os.pwrite(f, f"cpu  0 0 0 {10**8 + 3 * t} 0 0 0 {10**8 + 7 * t} 0 0\n{rest}".encode(), 0); time.sleep(.1)
if "STOLEN" in os.environ: threading.Thread(target=steal, daemon=True).start()
CAPS = {"squared": "[caps]\npoints=600\nper_key=5\n", "large": '[caps]\npoints=3000\nper_key=12\nrepeats="exact"\n', "hour": '[caps]\npoints=900\nper_key=8\nper_hour=300\nrepeats="spaced"\n', "self": "", "hint": "[caps]\nexpected_events=500\n"}[prof]
def rollup(key, per_key, more=""): return f'[[rollups]]\nkey=["{key}"]\nshare=0.05\npoints=1000000\nper_key={per_key}\n{more}\n'
CONF = (f'[privacy]\nepsilon={os.environ.get("EPS", "1e12")}\n[time]\nlateness="{LATE}s"\n' + CAPS + "[watch]\npoints=1000\n" + (f"[cluster]\ncell_size={env('CELL', 0)}\n" if env("CELL", 0) else "") + rollup("track", 3) + rollup("artist", 6, "from_catalogue=true")
        + rollup("album", 4, 'from_catalogue=true\nwhere={type="save"}\npublish="hourly"') + rollup("label", 90, 'from_catalogue=true\npublish="daily"')
        + env("MORE", 0) * '[[rollups]]\nkey=["track","type"]\nshare=0.05\n[[rollups]]\nkey=["region"]\nshare=0.05\npoints=1500\nper_key=100\nrepeats="exact"\npublish="hourly"\n')
class C(Cluster):
    def start(self, *names, **_):
        for n in names: self.wrapped(n)
    def wrapped(self, n):
        java = f"-Xmx768m -Dhushcount.memory.bytes={self.memory} -XX:ActiveProcessorCount={env('CPUS', 2)} -XX:-UsePerfData " + os.environ.get("JAVA_OPTS", "") + " " + os.environ.get("JAVA_OPTS_" + n, "")
        with open(self.root / f"{n}.log", "ab") as log:
            self.processes[n] = subprocess.Popen((n == os.environ.get("STOLEN")) * ["unshare", "-m", "sh", "-c", 'mount --bind "$TMPDIR/stolen" /proc/stat && exec "$@"', "-"] + ["setpriv", "--regid", str(5000 + int(n[1:])), "--clear-groups", str(runs.get(n, self.home) / "bin/hushcount"), "node", "--dir", str(self.folder(n))],
                                                 stdout=log, stderr=log, start_new_session=True, env=os.environ | {"HUSHCOUNT_JAVA_OPTS": java})
c = C(NODES, CONF, "2026-03-05T22:50:00Z", port=PORT, home=OLD if MIXED else HOME, memory=env("MEM", 1536) << 20); START = int(seconds(os.environ.get("CLOCK", "2026-03-06T22:50:00Z")))
t0 = time.time(); V = collections.defaultdict(list); N = collections.Counter(); stop = threading.Event(); stopread = threading.Event(); clk = [START, START]
def say(*a): print(f"[{time.time()-t0:5.1f} {time.strftime('%H:%M:%S')} {stamp(clk[0])[11:16]}]", *a, flush=True)
def bad(kind, *what):
    V[kind].append(what)
    if len(V[kind]) <= 3: say("VIOLATION", kind, *[str(w)[:1500] for w in what])
serving = list(c.names); pick = lambda: random.choice(serving); told = threading.Semaphore(0); load = None; data = lambda n: c.folder(n) / "data"; image = lambda n: c.root / f"{n}.img"
def volume(n):
    if VOLUMES: data(n).mkdir(exist_ok=True); sh(f"truncate -s 3G {image(n)} && mkfs.{os.environ.get('FS', 'ext4')} -q {image(n)} && mount -o loop,discard {image(n)} {data(n)}")
def mounted(n): assert os.stat(data(n)).st_dev != os.stat(image(n)).st_dev and os.path.ismount(data(n)), "not this node's own volume"
def power(names):
    for n in names: mounted(n)
    for n in names: c.pause(n)
    for n in names: f = os.open(data(n), os.O_RDONLY); fcntl.ioctl(f, 0x8004587D, struct.pack("i", 2)); os.close(f)
    c.kill(*names)
    for n in names: sh(f"umount {data(n)} && mount -o loop,discard {image(n)} {data(n)}")
def tell(): load.stdin.write(f"clock {clk[0]} {clk[1]}\n"); load.stdin.flush(); told.acquire(timeout=30)
def listen():
    for line in load.stdout:
        if line == "set\n": told.release()
        elif line.startswith("BAD"): bad("CLIENT", line)
aim, splitting = threading.Event(), threading.Event()
def clockwork():
    last = time.time()
    while not stop.wait(.4):
        if aim.is_set() and not splitting.is_set() and (clk[0] + 1.5 * SPEED) // 60 > clk[0] // 60 and "a split waits" in c.http("/v1/status", "operator", node=pick(), timeout=1)[1].decode():
            clk[1] = want = max(clk[1], clk[0] // 60 * 60 + 60); tell()
            if c.http("/v1/admin/clock", "operator", {"now": stamp(want)}, node=pick(), timeout=3)[0] in (200, 204): splitting.set(); clk[0] = want; tell(); last = time.time(); continue
        clk[1] = want = max(clk[1], int(clk[0] + min(time.time() - last, 5) * (SPEED if time.time() > t0 + env("SLOW_START", 0) else 40))); last = time.time(); tell()
        if c.http("/v1/admin/clock", "operator", {"now": stamp(want)}, node=pick(), timeout=3)[0] in (200, 204): clk[0] = want; tell()
seen = {}; newest = [0]; pubs = []; REG = judge.REG; bodies = {}
KINDS = ["track,region", "track", "artist"]; SETS = [[{"track": f"t{t}", "region": g} for t in range(0, 600, 3) for g in REG], [{"track": f"t{t}"} for t in range(100)], [{"artist": f"a{a}"} for a in range(100)]]
def saw(m):
    if m + 60 > clk[1]: bad("PUBLISHED_EARLY", stamp(m))
    if m > newest[0]: newest[0] = m; pubs.append((time.time() - t0, m))
def same(key, text, node):
    lines = text.splitlines(); head = lines[0].split(b",") if lines else []  # the catalogue's columns change when an embargo ends
    if b"title" in head: text = b"\n".join(b",".join(l.split(b",")[:head.index(b"title")]) for l in lines)
    N["reads compared"] += key in bodies; old = bodies.setdefault(key, text)
    if old != text: bad("VALUE_CHANGED", key, node, len(old), len(text), [(a, b) for a, b in zip(old.splitlines(), text.splitlines()) if a != b][:2])
def read(what, s, m, node):
    g = dict(node=node, timeout=8, format="csv")
    return (c.http("/v1/counts", body={"minute": stamp(m), "keys": SETS[s]}, **g) if what == "look" else c.http("/v1/top", minute=stamp(m), n=50, key=KINDS[s], **g) if what == "top" else c.http(f"/v1/releases/{stamp(m)}/counts", key=KINDS[s], **({"label": "L0"} if s < 2 else {}), **g))
def reader(k):
    r = random.Random(k)
    while not stopread.wait(.2):
        node = pick(); floor = newest[0]; code, text = c.http("/v1/releases/latest", node=node, timeout=7); N[f"latest {code}"] += 1
        if code == 200:
            m = int(seconds(json.loads(text)["minute"])); saw(m)
            if m < floor: bad("LATEST_WENT_BACK", node, stamp(m), stamp(floor))
        elif code not in (0, 503, 429): bad("LATEST_CODE", code, text)
        floor = newest[0]
        if floor < START: continue
        x = r.random(); key = r.choice(list(bodies)) if x < .3 and bodies else (r.choice(["look", "look", "top", "top", "down"]), r.randrange(3), floor + 60 if x < .5 else floor); node = pick()
        code, text = read(*key, node); N[f"read {code}"] += 1
        if code == 200: same(key, text, node); saw(key[2])
        elif code not in (0, 429, 503) and not (code == 404 and key[2] > floor): bad("READ_CODE", code, key, node, text)
def streamer():
    nxt = START
    while not stopread.wait(.3):
        try:
            h = http.client.HTTPConnection(c.address(pick()), timeout=6); rows = []
            h.request("GET", f"/v1/releases/stream?rows=true&key=artist&from={stamp(nxt)}", headers={"Authorization": "Bearer " + c.tokens["analyst"]}); a = h.getresponse(); end = time.time() + 10
            if a.status not in (200, 429, 503): bad("STREAM_CODE", a.status, a.read())
            while a.status == 200 and time.time() < end and (l := a.readline()).endswith(b"\n"):
                if not l.strip(): continue
                x = json.loads(l)
                if "release" not in x: rows.append(x); continue
                if seconds(x["release"]) != nxt or not x["published"] or x["rows"] != len(rows) or any(seconds(y["minute"]) != nxt for y in rows): bad("STREAM", x, stamp(nxt), len(rows))
                saw(nxt); streamed[nxt] = ("artist,count\n" + "".join(f"{y['artist']},{y['count']}\n" for y in rows)).encode(); rows = []; nxt += 60
            h.close()
        except (OSError, http.client.HTTPException): pass
streamed = {}; rules = {}; lock = threading.Lock(); busy = set(); forgot = [False]; faults = []
def cut(k, new):
    with lock: rules[k] = new; subprocess.run(["nft", "-f", "-"], text=True, check=True, input="flush chain inet t o\n" + "".join(f"add rule inet t o {x} drop\n" for v in rules.values() for x in v))
peer = lambda n: int(c.address(n).split(":")[1]) + 2; dial = lambda a, b: f"meta skgid {5000 + int(a[1:])} tcp dport {peer(b)}"
def whole():
    code, text = c.http("/v1/status", "operator", node=pick(), timeout=2); j = json.loads(text) if code == 200 else None
    return j and any(n["id"] == VICTIM and n["state"] == "up" for n in j["nodes"]) and not any("left out" in p for p in j["problems"])
final = threading.Event(); old = c.root / "old"
def nemesis(k):
    r = random.Random(seed * 10 + k); todo = []
    while FAULTS != ["none"] and not calm.wait(r.uniform(.3, 1) * env("GAP", 8)): todo = todo or r.sample(FAULTS, len(FAULTS)); strike(todo.pop(), r, k)
calm = threading.Event()
def strike(f, r, k=9):
    if f == "none": return
    d = r.choice(json.loads(os.environ.get("LENGTHS", "[1, 3, 6]")))
    if f in ("empty", "old", "rot") and not until(whole, 10): return
    def claim():
        with lock:
            free = [x for x in serving if x not in busy]; who = list(serving) if f in ("killall", "powerall", "starts", "termall") else [VICTIM] if f in ("empty", "old", "rot") else r.sample(free, min(len(free), 2 if f in ("powertwo", "killtwo") else 1))
            if who and not busy & set(who): busy.update(who); return who
    if not (who := until(claim, 25)): return
    for x in who:
        if c.processes[x].poll() is not None:
            if x not in drained: bad("NODE_EXITED", x, c.processes[x].returncode, c.log(x)[-800:])
            c.start(x)
    n = who[0]; o = [x for x in serving if x != n]; p = r.choice(o); say("fault", f, who, d, p if f in ("link", "half") else "", "latest", stamp(newest[0])[11:16]); faults.append((time.time() - t0, f))
    if f in ("kill", "term", "empty", "old", "rot", "killall", "power", "powertwo", "powerall", "loop", "starts", "termall", "killtwo"):
        if f.startswith("power") and env("AT_RELEASE", 0):  # within the second in which a large minute is only in the counters' journals
            m = newest[0] + 60; end = time.time() + 25; key = ("look", 0, m)
            while time.time() < end and (a := read(*key, pick()))[0] != 200: time.sleep(.03)
            if a[0] == 200: same(key, a[1], "any"); saw(m); N["cuts at a release"] += 1; N["journals at those cuts"] += sum(1 for x in who for _ in data(x).glob(f"**/journal/{m // 60}"))
        if f.startswith("power"): power(who)
        else: c.kill(*who, sign=signal.SIGTERM if f.startswith("term") else signal.SIGKILL)
        if f == "empty" or f == "old" and old.exists():
            for x in data(n).iterdir(): shutil.rmtree(x) if x.is_dir() else x.unlink()
            if f == "old": sh(f"cp -a {old}/. {data(n)}/"); say("old disk put back")
        elif f == "rot":
            for x in r.sample([x for x in data(n).rglob("*") if x.is_file() and x.stat().st_size], 12):
                with open(x, "r+b") as h: h.seek(at := r.randrange(x.stat().st_size)); b = h.read(1)[0]; h.seek(at); h.write(bytes([b ^ 4]))
        elif VICTIM in who and ("old" in FAULTS or "old" in " ".join(PLAN)) and not old.exists(): sh(f"cp -a {data(VICTIM)} {old}"); pass
        for x in who * (MIXED and not final.is_set()): runs[x] = r.choice([OLD, HOME]); say(x, "runs", "6.0.0" if runs[x] == OLD else "the new build")
        stop.wait(min(d, 2) if len(who) > 1 else d); c.start(*who)
        for _ in range(2 * (f == "starts")):  # faults in the middle of a start
            time.sleep(r.uniform(4, 14)); again = r.sample(who, r.choice([1, 2, len(who)])); say("again", again); (power if VOLUMES else lambda w: c.kill(*w))(again); c.start(*again)
        for _ in range(3 * (f == "loop")): time.sleep(r.uniform(2, 7)); (power if VOLUMES else lambda w: c.kill(*w))(who); c.start(*who)
        until(lambda: all(c.http("/readyz", node=x, timeout=2)[0] == 200 for x in who), 60 if len(who) > 2 else r.choice([6, 20]))
    elif f == "pause": c.pause(n); stop.wait(d); c.resume(n)
    elif f == "hang": mounted(n); sh(f"fsfreeze -f {data(n)}"); stop.wait(d + 2); sh(f"fsfreeze -u {data(n)}")
    elif f == "slow":
        for _ in range(2 * d + 8): c.pause(n); time.sleep(.45); c.resume(n); time.sleep(.05)
    else:
        cut(k, {"isolate": [dial(n, x) for x in o] + [dial(x, n) for x in o], "out": [dial(n, x) for x in o], "in": [dial(x, n) for x in o], "link": [dial(n, p), dial(p, n)], "half": [dial(n, p)],
                "deaf": [f"tcp sport {peer(n) - 1}-{peer(n)}"], "lossy": [f"meta skgid {5000 + int(n[1:])} numgen random mod 5 0"]}[f]); stop.wait(d + 3); cut(k, [])
    with lock: busy.difference_update(who)
def admin(*a):
    for _ in range(8):
        done = c.run("admin", *a); say("admin", a, done.returncode, done.stderr[-200:].strip())
        if not done.returncode: return True
        time.sleep(3)
drained = []
def shards():
    try: return sum(float(l.split()[-1]) for n in serving for l in c.http("/metrics", "operator", node=n, timeout=5)[1].decode().splitlines() if l.startswith("hushcount_ledger_shards_led"))
    except ValueError: return 0
class Stuck(Exception): pass
def answers(patience=120):
    """Waits until an event of the harness's own, which is too late to count, gets its verdict on every shard."""
    probe = [event(i, f"probe{i}", "2026-01-01T00:00:00Z", type="play") for i in range(300)]
    if not until(lambda: c.http("/v1/events", "ingest", probe, node=pick(), timeout=10)[0] == 207, patience): bad("NO_VERDICTS", patience, c.run("status").stdout[-1500:]); raise Stuck
def settle(wait="120s"):
    done = c.run("status", "--wait", wait)
    if done.returncode: say("not settled", done.stdout[-1200:])
def step(word, r):
    """wait:S  add[:N]  split:F|F (a fault as the next split happens)  drain  storm:S  F|F  verdicts  settle  roll:new|old  finalize"""
    what, _, arg = word.partition(":")
    if what == "wait": time.sleep(float(arg))
    elif what == "add":
        aim.set()
        for _ in range(int(arg or 1)):
            n = f"n{len(c.names)+1}"
            if admin("add-node", c.address(n)): c.names.append(n); volume(n); runs[n] = HOME; c.start(n); serving.append(n)
    elif what == "split":
        aim.set()
        if splitting.wait(env("SPLIT_WAIT", 45)): aim.clear(); splitting.clear(); time.sleep(delay := r.random() ** 2 * 1.2); say(f"a split began {delay:.2f} s ago"); N["faults in splits"] += 1; strike(r.choice(arg.split("|")), r)
        else: aim.clear(); say("no split was seen to be ordered")
    elif what == "drain": drained.append("n1"); admin("drain", "n1"); serving.remove("n1")
    elif what == "storm":
        calm.clear(); ts = [spawn(nemesis, k + 2 * len(faults)) for k in range(env("AT_ONCE", 1))]; time.sleep(float(arg)); calm.set(); [t.join(120) for t in ts]
    elif what == "verdicts": answers(); say("verdicts on all shards")
    elif what == "sizes": say("shards, MB led, MB open", [[round(float(l.split()[-1]) / (1 if "shards" in l else 1e6)) for k in ("shards_led", "led_listener_bytes", "listener_bytes") for l in c.http("/metrics", "operator", node=n, timeout=5)[1].decode().splitlines() if l.startswith("hushcount_ledger_" + k)] for n in serving])
    elif what == "rate": load.stdin.write(f"rate {arg}\n"); load.stdin.flush()
    elif what == "settle": settle()
    elif what == "roll":
        for n in r.sample(serving, len(serving))[:int(arg[3:] or 99)]:
            if runs.get(n, c.home) != (to := HOME if arg.startswith("new") else OLD): c.kill(n, sign=r.choice([signal.SIGTERM, signal.SIGKILL])); runs[n] = to; c.start(n); say(n, "runs", arg[:3]); faults.append((time.time() - t0, "roll")); time.sleep(4); settle()
    elif what == "finalize":
        step("roll:new", r); final.set(); c.home = HOME; runs.clear()
        if not admin("upgrade", "finalize"): bad("NOT_FINALIZED")
    else: strike(r.choice(word.split("|")), r)
def spawn(f, *a):
    def run():
        try: f(*a)
        except Exception: bad("HARNESS", traceback.format_exc()[-690:])
    t = threading.Thread(target=run, daemon=True); t.start(); return t
def fetch(path, **more):
    def ask(): a = c.http(path, node=pick(), timeout=60, format="csv", **more); return a[0] not in (0, 429, 503) and a
    code, text = until(ask, 60) or (0, b"no answer")
    if code != 200: bad("SWEEP", path, code, text)
    return text if code == 200 else None
for n in c.names: volume(n)
sweep = []; privacy = {}; failed = None
with c:
  try:
    (c.root / "tracks.csv").write_text(judge.catalogue(TRACKS, START)); c.run("admin", "catalogue", "store", c.root / "tracks.csv", check=True)
    c.clock("2026-03-05T23:01:00Z"); c.call("/v1/privacy", day="2026-03-06", again=(0, 404, 503)); c.clock(START); say("up", c.root)
    java = subprocess.run(f". {HOME}/bin/find-jdk; echo $JAVA_HOME", shell=True, executable="bash", capture_output=True, text=True).stdout.strip() + "/bin/java"
    load = subprocess.Popen([java, "-Xmx900m", "-XX:+UseSerialGC", "-XX:-UsePerfData", "-XX:ActiveProcessorCount=2", "-cp", os.environ["CLIENT"], pathlib.Path(__file__).with_name("Load.java"), ",".join("http://" + c.address(n) for n in c.names[int("drain" in PLAN):]),
                             *map(str, [RATE, USERS, TRACKS, LATE, EARLY, OUT / "tries.bin"])], stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=open(OUT / "java.log", "w"), text=True, env=os.environ | {"HUSHCOUNT_TOKEN": c.tokens["ingest"]})
    t0 = int(load.stdout.readline().split()[1]) / 1000; spawn(listen); tell()
    ts = [spawn(clockwork)]; rs = [spawn(reader, k) for k in range(2)] + [spawn(streamer)]
    N["shards at first"] = int(shards()); r = random.Random(seed)
    for word in PLAN: step(word, r)
    stop.set(); [t.join(90) for t in ts]; say("faults ended")
    for n in serving:
        if c.processes[n].poll() is not None: bad("NODE_EXITED", n, c.log(n)[-800:]); c.start(n)
    load.stdin.write("stop\n"); load.stdin.flush(); load.wait(400); say("load ended")
    clk[1] = max(clk[1] + 420, 0); c.call("/v1/admin/clock", "operator", {"now": stamp(clk[1])}, node=pick()); last = clk[1] // 60 * 60 - 60
    if not until(lambda: newest[0] >= last, 90): bad("NOT_PUBLISHED", stamp(newest[0]), stamp(last)); last = newest[0]
    time.sleep(1); stopread.set(); N["shards at last"] = int(shards()); (OUT / "status.txt").write_bytes(c.http("/v1/status", "operator", node=pick())[1])
    for key in random.sample(list(bodies), min(len(bodies), 150)):
        node = pick(); code, text = read(*key, node)
        if code == 200: same(key, text, node)
    sweep += [(what, KINDS[s], m, text) for (what, s, m), text in bodies.items()] + [("whole", "artist", m, text) for m, text in streamed.items()]
    for s in range(3): sweep.append(("series", KINDS[s], None, fetch("/v1/series", body={"from": stamp(START), "to": stamp(last), "keys": SETS[s][:min(100, 12_000_000 // (last - START))]})))
    for d in range(START // 86400, last // 86400 + 1):
        m = min(last, d * 86400 + 86340); privacy[d] = c.call("/v1/privacy", day=stamp(m)[:10], node=pick())
        for kind in KINDS + ["label"] * (m % 86400 == 86340): sweep.append(("whole", kind, m, fetch(f"/v1/releases/{stamp(m)}/counts", key=kind)))
        if any("first_plays_since" in x["key"] for x in privacy[d]["rollups"]): sweep.append(("whole", "track,first_plays_since", m, fetch(f"/v1/releases/{stamp(m)}/counts", key="track,first_plays_since")))
        sweep.append(("look", KINDS[0], m, fetch("/v1/counts", body={"minute": stamp(m), "keys": [{"track": f"t{t}", "region": g} for t in range(min(TRACKS, 20000)) for g in REG]})))
    for m in range(START // 3600 * 3600 + 3540, last + 1, 3600): sweep.append(("whole", "album,type", m, fetch(f"/v1/releases/{stamp(m)}/counts", key="album,type")))
  except BaseException as e:
    failed = e
    print(c.run("status").stdout)
    traceback.print_exc()
  finally:
    if load: load.kill()
    for n in c.names * VOLUMES: subprocess.run(["fsfreeze", "-u", data(n)], capture_output=True) if os.path.ismount(data(n)) else None
    c.kill(*c.processes)
    for n in c.names: shutil.copy(c.root / f"{n}.log", OUT); VOLUMES and subprocess.run(["umount", data(n)])
if failed: print("RESULT", {k: len(v) for k, v in V.items()} or "could not check", flush=True); os._exit(1 if set(V) - {"HARNESS"} else 2)
pickle.dump((sweep, privacy, LATE, EARLY, TRACKS, START), open(OUT / "reads.pickle", "wb")); say("judging")
judge.judge(OUT, bad, N)
print(dict(sorted(N.items()))); print("release gaps (s, from)", sorted(((round(b[0] - a[0]), round(a[0])) for a, b in zip(pubs, pubs[1:-1])), reverse=True)[:6])
errors = collections.Counter(re.sub(r"\d+", "0", l)[:190] for n in c.names for l in (OUT / f"{n}.log").read_text(errors="replace").splitlines() if " ERROR " in l or re.match(r"[a-z.]+\.\w*(Exception|Error)", l))
for line, n in errors.most_common(6): print("in the nodes' logs:", n, "x", line)
print("faults (s, kind)", [(round(a), f) for a, f in faults])
if N["shards at last"] <= N["shards at first"] and "split" in " ".join(PLAN): print("NOTE: no shard split in this run")
print("RESULT", prof, seed, {k: len(v) for k, v in V.items()} or "no violation", flush=True)
if not V: (OUT / "tries.bin").unlink(); (OUT / "reads.pickle").unlink()
os._exit(2 if list(V) == ["HARNESS"] else bool(V))
