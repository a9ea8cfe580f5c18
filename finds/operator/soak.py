"""Operators' orders at random, beside events, faults and midnights. Every count is checked against the verdicts, and every read again later.

soak.py SEED SECONDS. OLD names a built 6.0.0 to start from and upgrade. CHAOS=1 also kills or pauses a node during each order.
"""
import random
from operating import *

SEED, LONG = int(sys.argv[1]), int(sys.argv[2])
R = random.Random(SEED)
OLD = os.environ.get("OLD")
began = time.time()
wrong, tally = [], collections.Counter()


def say(*words):
    print(f"{time.time() - began:5.0f}", *words, flush=True)


def bad(*words):
    wrong.append(words)
    say("WRONG", *words)


with Store() as s:
    now = dict(folder="prod", local=1, keep=30, key='["track","region"]', late='"day"', extra="")

    def toml():
        return (f'key = {now["key"]}\n' + EXACT + f'[time]\nlateness = {now["late"]}\n[retention]\ndays = {now["keep"]}\n' + now["extra"]
                + '[[rollups]]\nkey = ["artist"]\nshare = 0.2\nfrom_catalogue = true\n'
                + s.settings(f'local_days = {now["local"]}\n' if now["local"] else "", folder=now["folder"]))

    with Cluster(nodes=4, config=toml(), clock="2026-03-06T22:30:00Z", home=pathlib.Path(OLD) if OLD else HOME, memory=3 << 29) as c:
        catalogue(c, "track,title,artist\n" + "".join(f"t{i},T{i},A{i % 3}\n" for i in range(8)))
        truth, stop, gate = collections.defaultdict(collections.Counter), threading.Event(), threading.RLock()
        acked, refused, sent, seen, revoked = set(), set(), [], {}, []

        def anynode():
            return random.choice(list(c.processes))

        def produce():
            n = 0
            while not stop.is_set():
                with gate:
                    batch = [event(f"e{n + i}", f"u{n + i}", c.now, track=f"t{random.randrange(8)}", region=random.choice(["US", "DE"])) for i in range(300)]
                    n += 300
                    todo = batch
                    while todo:
                        code, text = c.http("/v1/events", "ingest", todo, node=anynode(), timeout=12)
                        results = json.loads(text).get("results") if text else None
                        again = todo if not results else []
                        for e, r in zip(todo, results or []):
                            if r["status"] == "retry":
                                again.append(e)
                            elif r["status"] in ("counted", "duplicate"):
                                truth[e["track"], e["region"]][seconds(r["minute"])] += 1
                                tally["events"] += 1
                            else:
                                tally[r["status"]] += 1
                        todo = again
                        time.sleep(0.1)
                    sent.append(batch)
                    old = random.choice(sent[-400:])[:20]
                    code, text = c.http("/v1/events", "ingest", old, node=anynode(), timeout=12)
                    for r in (json.loads(text).get("results", []) if text else []):
                        tally["resent " + r["status"]] += 1
                        if r["status"] == "counted":
                            bad("a resend counted", old[0], r)
                time.sleep(0.3)

        def update(tag):
            n = 0
            while not stop.is_set():
                n += 1
                code, _ = c.http("/v1/catalogue/update", "operator", f"track,title,artist\n{tag}{n},X,Z\n".encode(), kind="text/csv", node=anynode())
                tally[f"update {code}"] += 1
                if code == 200:
                    acked.add(f"{tag}{n}")
                elif code in (409, 412):
                    refused.add(f"{tag}{n}")
                time.sleep(random.random() * 1.5)

        def get(path, **query):
            for _ in range(60):
                code, text = c.http(path, node=anynode(), **query)
                if code not in (0, 429, 503):
                    break
                time.sleep(0.5)
            return code, text

        def check(times=12):
            code, text = get("/v1/releases/latest")
            if code != 200:
                return say("no latest", code)
            latest = seconds(json.loads(text)["minute"])
            with gate:
                frozen = {key: dict(by) for key, by in truth.items()}
            minutes = sorted({m for by in frozen.values() for m in by if m <= latest})
            for _ in range(times if minutes else 0):
                m, (track, region) = R.choice(minutes), R.choice(list(frozen))
                code, text = get("/v1/counts", track=track, region=region, minute=stamp(m))
                want = sum(n for at, n in frozen[track, region].items() if m // 86400 * 86400 <= at <= m)
                tally[f"look-up {code}"] += 1
                if code == 410 and m // 86400 < c.now // 86400 - 2:
                    continue
                if code != 200 or json.loads(text)["count"] != want:
                    bad(stamp(m), track, region, want, code, text[:200])
                    if code != 200:
                        say(problems(c))
                        return
                for path, query in (("/v1/counts", dict(artist=f"A{R.randrange(3)}", minute=stamp(m))), ("/v1/top", dict(minute=stamp(m), n=30))):
                    seen.setdefault((path, tuple(query.items())), None)
            for key in R.sample(list(seen), min(len(seen), 2 * times)):
                code, text = get(key[0], **dict(key[1]))
                if code == 200:
                    body = json.loads(text)
                    value = [{k: r.get(k) for k in ("track", "region", "artist", "count", "estimate", "estimate_low", "listed")} for r in body.get("rows", [body])]
                    tally["reread"] += seen[key] is not None
                    if seen[key] not in (None, value):
                        bad("changed", key, seen[key][:2], value[:2])
                    seen[key] = value
                elif seen[key] is not None and not (code == 410 and seconds(dict(key[1])["minute"]) // 86400 < c.now // 86400 - 2):
                    bad("gone", key, code, text[:200])
            before = set(acked)
            code, text = get("/v1/catalogue/records")
            has = set(re.findall(r'"([xy]\d+)"', text.decode())) if code == 200 else None
            if has is None or before - has or refused & has:
                bad("catalogue", code, has and (before - has, refused & has))
            for token in revoked:
                if c.http("/v1/releases/latest", token, node=anynode())[0] == 200:
                    bad("a revoked token reads")

        def tick(to=None):
            to = to or c.now + 60
            until(lambda: c.http("/v1/admin/clock", "operator", {"now": stamp(to)}, node=anynode())[0] == 200, 90, "the clock")
            c.now = to

        def admin(*words):
            done = c.run("admin", *words, timeout=400)
            say(*words[:3], said(done)[-160:].replace("\n", " | ") if done.returncode else "ok")
            return done

        def settle():
            done = c.run("status", "--wait", "150s", timeout=400)
            if done.returncode:
                bad("not settled", done.stdout[-900:])

        def midnight():
            day = c.now // 86400 * 86400
            with gate:
                c.clock(max(c.now, day + 22 * 3600 + 58 * 60))
                c.clock(max(c.now, day + 86400 - 120))
            for _ in range(3):
                time.sleep(1)
                tick()

        def kill():
            name = anynode()
            c.kill(name)
            tick()
            if R.random() < 0.4:
                shutil.rmtree(c.folder(name) / "data")
            time.sleep(R.choice([1, 8]))
            c.start(name)

        def pause():
            c.pause(name := anynode())
            time.sleep(R.choice([3, 10]))
            c.resume(name)

        def replace():
            old = R.choice(list(c.processes))
            if R.random() < 0.5:
                c.kill(old)
            c.names.append(new := f"n{len(c.names) + 1}")
            assert admin("replace", old, c.address(new)).returncode == 0
            c.start(new)
            tick()
            if R.random() < 0.5:
                midnight()
            settle()
            if old in c.processes:
                c.kill(old)
            shutil.rmtree(c.folder(old))

        def settings():
            name, values = R.choice([("local", [0, 1, 2]), ("keep", [20, 30] if os.environ.get("CHAOS") else [2, 30, 30]), ("key", ['["track","region"]', '["region","track"]']),
                                     ("late", ['"day"', '"1m"', '"24h"']), ("extra", ["", '[[rollups]]\nkey = ["region"]\nshare = 0.1\n'])])
            now[name] = R.choice([v for v in values if v != now[name]])
            say(name, now[name], try_settings(c, toml()).returncode)

        def move():
            was, now["folder"] = now["folder"], R.choice([f for f in ("prod", "b", "c") if f != now["folder"]])
            for name in s.names(folder=was):
                code, body = s.ask("GET", f"/{was}/{name}")
                if code == 200:
                    s.ask("PUT", f"/{now['folder']}/{name}", body)
            done = try_settings(c, toml())
            say("move to", now["folder"], done.returncode, done.stderr[-200:])
            if done.returncode:
                now["folder"] = was

        def backup():
            admin("backup", c.root / "backup")

        def restore():
            admin("restore", c.root / "backup" if R.random() < 0.6 and (c.root / "backup").exists() else s.url(now["folder"]))

        def token():
            name = f"k{R.randrange(10 ** 6)}"
            secret = admin("token", "create", name, "--role", "analyst").stdout.strip()
            backup()
            if secret and admin("token", "revoke", name).returncode == 0:
                revoked.append(secret)

        def restart():
            name = anynode()
            admin("maintenance", "begin", name)
            c.kill(name, sign=signal.SIGTERM)
            c.start(name)
            settle()
            admin("maintenance", "end")

        def strike():
            time.sleep(0.5 + random.random() * 2.5)
            name = random.choice([anynode(), json.loads(get("/v1/status", role="operator")[1])["controller"]])
            tally["strike"] += 1
            if random.random() < 0.4:
                c.pause(name)
                time.sleep(7)
                c.resume(name)
            else:
                c.kill(name)
                if random.random() < 0.3:
                    shutil.rmtree(c.folder(name) / "data")
                c.start(name)

        def outage():
            s.down = True
            tick()
            time.sleep(6)
            s.down = False

        threads = [threading.Thread(target=t, args=a, daemon=True) for t, a in ((produce, ()), (update, ("x",)), (update, ("y",)))]
        [t.start() for t in threads]
        steps = [midnight] * 4 + [kill, kill, pause, replace, replace, settings, settings, settings, move, backup, restore, restore, token, restart, outage]
        plan = [midnight, backup]
        if OLD:
            def upgrade():
                c.home = HOME
                for name in list(c.processes):
                    c.kill(name, sign=signal.SIGTERM)
                    c.start(name)
                    tick()
                    settle()
            plan += [upgrade, midnight, settings, lambda: admin("upgrade", "finalize"), restore]
        while time.time() - began < LONG and len(wrong) < 8 and len(c.names) < 17:
            step = plan.pop(0) if plan else R.choice(steps)
            say("==", step.__name__, stamp(c.now))
            tally[step.__name__] += 1
            chaos = threading.Thread(target=strike if os.environ.get("CHAOS") and step in (backup, restore, settings, move, token, outage) else None)
            chaos.start()
            step()
            chaos.join()
            tick()
            settle()
            check(6)
        stop.set()
        [t.join(60) for t in threads]
        tick()
        settle()
        check(100)
        say(dict(tally), c.call("/v1/privacy/budget"))
        verdict(bool(wrong), f"{len(wrong)} wrong")
