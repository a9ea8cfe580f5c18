#!/usr/bin/env python3
"""settings.py NODES SEED SECONDS: random settings on each day, odd traffic and restarts. Judges each verdict and count against a model."""
import sys, random, collections, bisect
sys.path.insert(0, "bugs")
from cluster import *
NODES, seed, secs = map(int, sys.argv[1:4]); r = random.Random(seed); N = collections.Counter(); V = collections.Counter(); F = ["track", "region"] + list("abcdef")
def say(*a): print(time.strftime("%H:%M:%S"), stamp(c.now), *a, flush=True)
def bad(kind, *w):
    V[kind] += 1
    if V[kind] <= 3: say("VIOLATION", kind, *[str(x)[:900] for x in w])
def caps(pre=""):
    rep = r.choice(["squared", "spaced", "exact"]); per = r.choice([1, 2, 4, 7, 15, 16, 31] + [32, 63, 64, 100] * (rep != "spaced") + [127, 128, 255, 256, 1000, 65535] * (rep == "squared"))
    return f'points={r.choice([1, 2, 7, 48, 120, 255, 256, 999, 1000, 1001, 1024, 4096, 65535, 65536, 1000000])}\nper_key={per}\nrepeats="{rep}"\n'
def settings():
    key = r.sample(F, r.choice([1, 2, 2, 3, 8])); late, early = r.choice(["day", "day", "0s", "1m", "90s", "1h", "24h"]), r.choice(["0s", "30s", "5m", "30m", "30m"])
    s = f'key={json.dumps(key)}\n[privacy]\nepsilon={r.choice([1e7, 1e7, 1e7, 20, 2])}\nlookups="{r.choice(["any"] * 5 + ["listed"])}"\n[caps]\n'
    s += r.choice([caps(), caps(), caps() + f"per_hour={r.choice([1, 5, 63, 64, 255, 256, 2047])}\n", f"expected_events={r.choice([1, 50, 3000, 50000])}\n", ""])
    s += f'[time]\nlateness="{late}"\nearliness="{early}"\n[estimate]\nshare={r.choice([0, .01, .01, .3])}\n' + (f"by={json.dumps(r.sample(key, r.randrange(len(key))))}\n" if r.random() < .4 else "")
    seen = {frozenset(key)}
    for _ in range(r.choice([0, 1, 2, 6])):
        k = r.sample(F, r.choice([1, 1, 2, 3]))
        if frozenset(k) in seen: continue
        seen.add(frozenset(k)); s += f'[[rollups]]\nkey={json.dumps(k)}\nshare=0.05\npublish="{r.choice(["minutely", "minutely", "hourly", "daily"])}"\n' + r.choice([caps(), ""])
    return s, {"day": 3600, "0s": 0, "1m": 60, "90s": 90, "1h": 3600, "24h": 86400}[late], late == "day", {"0s": 0, "30s": 30, "5m": 300, "30m": 1800}[early]
def value(t, f):
    n = t if f == "track" else t % (3 + F.index(f)); return [f"{n}", f"x{n}", f"é\0{n}" + "y" * (n % 70), f"{n} " + "z" * 1000][n % 4 if n < 12 else n % 2]
with Cluster(NODES, EXACT, "2026-03-06T22:00:00Z") as c:
    end = time.time() + secs; ids = {}; serial = 0; days = {}; D = int(c.now // 86400); days[D] = (EXACT, 3600, True, 300); plans = {}
    counted = collections.defaultdict(list); plays = collections.defaultdict(collections.Counter); cost = collections.Counter(); hours = collections.Counter(); old = []
    def plan(d): return plans.get(d) or plans.setdefault(d, c.call("/v1/privacy", day=stamp(d * 86400)[:10]))
    def mainkey(d, t): return tuple(value(t, f) for f in plan(d)["key"])
    def traffic():
        global serial
        now = c.now; d = int(now // 86400); _, late, whole, early = days[d]; evs = []; heavy = r.choice([1, 3, 30])
        for _ in range(r.choice([30, 1500, 5000])):
            serial += 1; x = r.random(); u = r.randrange(heavy) if x < .6 else r.randrange(1500); t = r.randrange(4) if r.random() < .4 else r.randrange(60) if r.random() < .5 else r.randrange(100000)
            evs.append((serial, u, t, int(now + r.choice([0, 0, 0, r.uniform(0, early + 2), r.uniform(0, early + 2), -r.uniform(0, late + 2), -r.uniform(0, 90000)]))))
        evs += r.sample(old, min(len(old), 300)); r.shuffle(evs); old.extend(r.sample(evs, 30)); del old[:-900]
        vs = c.send([{"event_id": i, "user": u, "time": stamp(at), **{f: value(t, f) for f in F}} for i, u, t, at in evs], patience=60); today = []
        for e, v in zip(evs, vs):
            i, u, t, at = e; s = v["status"]; N[s] += 1; m = int(max(now, at) // 60 * 60); dd = m // 86400
            if i in ids:
                if s == "duplicate" and seconds(v["minute"]) == ids[i]: continue
                if s != "late" or not v.get("may_have_counted") or now < ids[i] // 86400 * 86400 + 86400 + late: bad("RESEND", e, v, stamp(ids[i]), days[d])
                continue
            if s == "early" and at <= now + early or s != "early" and at > now + early: bad("EARLY", e, v, days[d])
            isl = at < now - late and not (whole and at >= d * 86400)
            if isl != (s == "late") and not (s == "late" and v.get("may_have_counted") and at < (d - 1) * 86400 + 86400 * (now - d * 86400 > late)): bad("LATE", e, stamp(at), v, days[d])
            if s in ("counted", "duplicate"):
                if seconds(v["minute"]) != m: bad("MINUTE", e, v)
                ids[i] = m; k = mainkey(dd, t); counted[dd].append((m, u, t)); cost[dd, u] += 2 * plays[dd, u][k] + 1; plays[dd, u][k] += 1; hours[u, m // 3600] += 1; p = plan(dd)["caps"]
                if not p["self_set"] and (plays[dd, u][k] > p["per_key"] or hours[u, m // 3600] > (p.get("per_hour") or 1e9) or (cost[dd, u] if p["repeats"] == "squared" else sum(plays[dd, u].values()) if len(plays[dd, u]) < 300 else 0) > p["points"]): bad("CAP", e, p, cost[dd, u], plays[dd, u][k], hours[u, m // 3600])
            elif s == "capped": today.append((e, v, dd, m))
            elif s == "invalid": bad("INVALID", v)
        for e, v, dd, m in today:
            p = plan(dd)["caps"]; u = e[1]; n = plays[dd, u][mainkey(dd, e[2])]
            if not p["self_set"] and n < p["per_key"] and cost[dd, u] + 2 * n + 1 <= p["points"] and hours[u, m // 3600] < (p.get("per_hour") or 1e9):
                if p["points"] <= 1000: bad("FITS", e, v, p, n, cost[dd, u], hours[u, m // 3600], stamp(m))
                else: N["fits above 1000"] += 1; N[f"fits {p['points']} {p['per_key']} {p['repeats']} {p.get('per_hour')} {v['reason'][:40]}"] += 1
    def judge(d):
        p = plan(d); evs = sorted(counted.pop(d, [])); last = d * 86400 + 86340
        for n, spec in enumerate([p] + p["rollups"]):
            if spec.get("publish", "minutely") != "minutely" and n or p["lookups"] != "any" or p["epsilon"] < 1e6 or spec["max_stddev"] > .06: N["keys unjudged"] += 1; continue
            for m in [last] + [x[0] for x in r.sample(evs, min(4, len(evs)))]:
                per = collections.Counter((tuple(value(t, f) for f in spec["key"]), u) for at, u, t in evs if at <= m); want = collections.Counter()
                for (k, u), x in per.items(): want[k] += min(x, spec["caps"]["per_key"]) if n and not p["caps"]["self_set"] else x
                ks = [k for k, _ in want.most_common(150)]
                for k, row in zip(ks, c.call("/v1/counts", body={"minute": stamp(m), "keys": [dict(zip(spec["key"], k)) for k in ks]})["rows"] if ks else []):
                    N["counts"] += 1
                    if row["count"] > want[k] or row["count"] < want[k] and not n: bad("COUNT", n, stamp(m), str(k)[:80], row["count"], want[k], days[d])
        for key in [k for k in plays if k[0] == d]: del plays[key]
        if c.http(f"/v1/releases/{stamp(last)}/counts")[0] != 200: bad("DOWNLOAD", days[d])
    try:
        while time.time() < end and not V:
            while True:
                days[D + 1] = settings(); (c.root / "s.toml").write_text(days[D + 1][0]); done = c.run("admin", "config", "apply", c.root / "s.toml")
                if not done.returncode: break
                N["refused: " + done.stderr.strip()[-70:]] += 1
            for at in [*sorted(r.sample(range(int(c.now) + 1, D * 86400 + 84000), 3)), D * 86400 + 84700, D * 86400 + 86399, D * 86400 + 86400, D * 86400 + 86400 + r.choice([61, 1000, 3599])]:
                c.clock(at, patience=90); traffic()
                if r.random() < .08: who = r.choice([c.names, [r.choice(c.names)]]); c.kill(*who); c.start(*who); c.healthy(); N["restarts"] += 1
            judge(D); D += 1; N["days"] += 1
    except Exception as e:
        import traceback; bad("STUCK", traceback.format_exc()[-800:], days[D], days.get(D + 1), c.run("status").stdout)
    say("RESULT", dict(V) or "held", dict(N), {l[25:170] for n in c.names for l in c.log(n).splitlines() if " ERROR " in l or " WARN " in l})
    if V: os.environ["KEEP"] = "1"; print(json.dumps(plans.get(D))[:1500])
