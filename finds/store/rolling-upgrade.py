"""Up from 6.0.0 (OLD), back, up again and finalize, with a store, under load and faults. The record of verdicts and reads is checked at the end.

MIXED=1 passes a midnight, and moves the store, while both releases run. NODES is their number.
"""
import random
from storing import *

MIXED, NODES = os.environ.get("MIXED"), int(os.environ.get("NODES", 3))
KEYS = [(f"t{i}", region) for i in range(4) for region in ("US", "DE")]
wrong, tally, stop = [], collections.Counter(), threading.Event()
sends, reads, latests = [], [], []


class Mixed(Small):
    def start(self, *names, **_):
        commands = self.home
        for name in names:
            self.home = self.runs.get(name, OLD)
            super().start(name)
        self.home = commands
    runs = {}


def bad(*words):
    wrong.append(words)
    say("WRONG", *words)


def produce(tag):
    n, old = 0, []
    while not stop.is_set():
        todo = [event(f"{tag}{n + i}", f"{tag}{n + i}", c.told + random.choice([0, 0, 0, -300, 70]), *random.choice(KEYS)) for i in range(200)]
        old.append(todo)
        todo, n = todo + random.choice(old[-30:])[:20] * (len(old) > 1 and n % 400 == 0), n + 200
        while todo:
            _, text = c.http("/v1/events", "ingest", todo, node=random.choice(c.names), timeout=12)
            results = (json.loads(text).get("results") if text else None) or [{"status": "none"}] * len(todo)
            sends.extend((e["event_id"], e["track"], e["region"], r["status"], r.get("minute")) for e, r in zip(todo, results))
            todo = [e for e, r in zip(todo, results) if r["status"] in ("retry", "none")]
            time.sleep(0.2)


def look_up(key, minute, node):
    code, text = c.http("/v1/counts", track=key[0], region=key[1], minute=stamp(minute), node=node, timeout=4)
    return code, json.loads(text) if code == 200 else None


def keep_reading():
    while not stop.is_set():
        node = random.choice(c.names)
        code, text = c.http("/v1/releases/latest", node=node, timeout=4)
        if code == 200:
            latests.append(last := seconds(json.loads(text)["minute"]))
            for minute in (last, random.choice(latests)):
                code, body = look_up(key := random.choice(KEYS), minute, node)
                tally[f"read {code}"] += 1
                if body:
                    reads.append((key, minute, body))
                elif code not in (0, 429, 503):
                    bad("a published minute gave", code, stamp(minute))
        time.sleep(0.1)


def admin(*words):
    done = c.run("admin", *words)
    say(*words, said(done)[-200:] if done.returncode else "ok")
    return done


def settle():
    done = c.run("status", "--wait", "90s")
    if done.returncode:
        bad("not settled", done.stdout[-900:])


def restart(name, home, sign=signal.SIGTERM):
    if sign == signal.SIGTERM:
        admin("maintenance", "begin", name)
    c.kill(name, sign=sign)
    c.runs[name] = home
    c.start(name)
    settle()
    if sign == signal.SIGTERM:
        admin("maintenance", "end")
    say(name, "runs", home, stamp(c.now), "controller", status(c)["controller"])


def pause_leader():
    c.pause(name := status(c)["controller"])
    time.sleep(8)
    c.resume(name)
    settle()


def midnight():
    end = c.now // 86400 * 86400 + 86400
    c.now = max(c.now, end - 120)
    until(lambda: c.told >= end, 90, "midnight")
    restart(name := status(c)["controller"], c.runs.get(name, OLD), signal.SIGKILL)
    until(lambda: (c.latest() or 0) > end, 120, "the new day")


with Store() as s:
    def toml(folder="prod"):
        return EXACT + '[[rollups]]\nkey = ["track"]\nshare = 0.2\n' + s.settings(folder=folder)

    c = Mixed(NODES, toml(), mib=1536, clock="2026-03-06T22:50:00Z", home=OLD)
    shutil.copytree(c.dir / "nodes", c.root / "unused")
    with c:
        c.tick(speed=8)
        with Flood(c, 1, 4, rate=2000, checked=30) as old_client:
            c.home = HOME
            with Flood(c, 1, 4, next=5e7, rate=2000, checked=30) as new_client:
                threads = [threading.Thread(target=t, args=a, daemon=True) for t, a in ((produce, "x"), (produce, "y"), (keep_reading, ()))]
                [t.start() for t in threads]
                time.sleep(12)
                first, second, *rest = c.names
                restart(first, HOME)
                pause_leader()
                restart(second, HOME, signal.SIGKILL)
                if MIXED:
                    say("move", said(try_settings(c, toml("moved")))[:80])
                    midnight()
                s.down = True
                time.sleep(15)
                s.down = False
                [restart(name, HOME) for name in rest]
                admin("incident", "list")
                for name in c.names:
                    restart(name, OLD, signal.SIGKILL if name == second else signal.SIGTERM)
                if admin("upgrade", "finalize").returncode == 0 and "level 7" in admin("upgrade", "show").stdout.splitlines()[0]:
                    bad("finalized on old nodes")
                [restart(name, HOME) for name in reversed(c.names)]
                threading.Timer(1.5, lambda: (c.pause(second), time.sleep(6), c.resume(second))).start()
                until(lambda: admin("upgrade", "finalize").returncode == 0, 90, "finalize")
                time.sleep(6)
                settle()
                say(admin("upgrade", "show").stdout)
                midnight()
                stop.set()
                [t.join(60) for t in threads]
                assert old_client.settle() and new_client.settle()
                c.now += 180
                time.sleep(3)
                c.ticking = False
                time.sleep(2)
                c.clock(c.now + 60)
                settle()
                floods = [old_client.seen, new_client.seen]

        truth, minute_of = collections.defaultdict(collections.Counter), {}
        for name, track, region, result, minute in sends:
            tally[result] += 1
            if result in ("counted", "duplicate"):
                if name not in minute_of:
                    minute_of[name] = minute
                    truth[track, region][seconds(minute)] += 1
                elif minute_of[name] != minute:
                    bad("two minutes", name, minute, minute_of[name])
        for seen in floods:
            say(seen["verdicts"])
            if any(name.startswith("AGAIN") for name in seen["verdicts"]):
                bad("judged again")
            for k, n in seen["tally"].items():
                truth[f"c{int(k) % 8}", "US"][int(k) // 8 * 60] += n

        def want(key, minute):
            return sum(n for at, n in truth[key].items() if minute // 86400 * 86400 <= at <= minute)

        def check_all(through):
            for key in list(truth):
                for day in sorted({at // 86400 for at in truth[key]}):
                    series = c.call("/v1/series", track=key[0], region=key[1], day=stamp(day * 86400)[:10], node=random.choice(c.names))
                    points = series["rows"]
                    minutes = [seconds(point["minute"]) for point in points]
                    if minutes != list(range(int(minutes[0]), int(min(through, day * 86400 + 86340)) + 1, 60)):
                        bad("a gap", key, stamp(minutes[0]), stamp(minutes[-1]))
                    for minute, point in zip(minutes, points):
                        tally["checked"] += 1
                        if point["count"] != want(key, minute):
                            bad(key, point["minute"], point["count"], want(key, minute))
                            break

        last = c.latest()
        assert all(at <= last for by in truth.values() for at in by)
        check_all(last)
        if latests != sorted(latests):
            bad("latest went back")
        for key, minute, body in reads:
            if body["count"] != want(key, minute):
                bad("read meanwhile", key, stamp(minute), body["count"], want(key, minute))
        for key, minute, body in random.sample(reads, min(300, len(reads))):
            again = c.call("/v1/counts", track=key[0], region=key[1], minute=stamp(minute), node=random.choice(c.names))
            tally["reread"] += 1
            if changed := {name: (body[name], again.get(name)) for name in body if body[name] != again.get(name)}:
                bad("changed", key, stamp(minute), changed)
                break
        say(dict(tally), "events over HTTP:", len(minute_of), "dead:", c.dead())
        say("errors:", collections.Counter(re.sub(r"\d+", "0", line)[20:170] for n in c.names for line in c.log(n).splitlines() if " ERROR " in line or "Exception" in line[:80]).most_common(8))

        folder = "moved" if MIXED else "prod"
        s.await_minute(last, folder=folder)
        c.kill(*c.processes)
        shutil.rmtree(c.dir / "nodes")
        shutil.copytree(c.root / "unused", c.dir / "nodes")
        c.start(*c.names)
        c.all_up()
        c.http("/v1/admin/clock", "operator", {"now": stamp(c.now + 60)})
        say("recover", said(c.run("admin", "recover", "--backup", s.url(), "--confirm", "restore,abandon-day,give-up-days,take-over-store")))
        check_all(last)
        verdict(bool(wrong), f"{len(wrong)} wrong; {tally['checked']} counts checked")
