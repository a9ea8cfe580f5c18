"""A rollback in place of three nodes with a store that was moved since, with orders during the halt, before and after `finalize` (UPGRADED=1 starts from 6.0.0)."""
from storing import *

UPGRADED = os.environ.get("UPGRADED")
with Store() as s, RealCluster(tomorrow("12:00:00"), NOISY + s.settings(), nodes=3, home=OLD if UPGRADED else HOME, memory=1 << 30) as c:
    noon = tomorrow("12:00:00")
    c.home = HOME
    c.send(plays("a", 3000, c.time()))
    c.publish(noon + 125)
    token = c.run("admin", "token", "create", "leaver", "--role", "analyst", check=True).stdout.strip()
    c.kill(*c.names)
    shutil.copytree(c.dir / "nodes", c.root / "snapshot")
    c.start(*c.names)
    c.healthy()
    apply(c, NOISY.replace("= 2", "= 1.5") + s.settings(folder="moved"))
    c.run("admin", "token", "revoke", "leaver", check=True)
    c.run("admin", "incident", "add", "--from", stamp(noon), "--to", stamp(noon + 60))
    c.send(plays("b", 3000, c.time()))
    for minute in (4, 6):
        c.publish(noon + 60 * minute + 5)
    s.await_minute(noon + 300, folder="moved")
    time.sleep(6)
    before, incidents = [read(c, noon + 60 * m) for m in range(1, 6)], c.run("admin", "incident", "list").stdout
    c.kill(*c.names)
    shutil.rmtree(c.dir / "nodes")
    shutil.copytree(c.root / "snapshot", c.dir / "nodes")
    c.start(*c.names)
    until(lambda: (withheld(c) or {}).get("halted"), 120, "the halt")
    during = c.http("/v1/counts", token, track="trk", region="US", minute=stamp(noon + 60))[0]
    say("halted; the revoked token:", during, "a new token:", c.run("admin", "token", "create", "k", "--role", "analyst").returncode)
    shown = c.run("admin", "config", "show", check=True).stdout
    say("a smaller epsilon:", try_settings(c, shown.replace("epsilon = 2.0", "epsilon = 1.0")).returncode)
    done = c.run("admin", "recover", "--backup", s.url(), "--confirm", "restore,abandon-day,give-up-days,take-over-store")
    say(said(done), re.findall("Giving the order (.*)", done.stdout))
    after = [read(c, noon + 60 * m) for m in range(1, 6)]
    settings = re.findall("epsilon.*|url.*", c.run("admin", "config", "show").stdout)
    leaver = c.http("/v1/counts", token, track="trk", region="US", minute=stamp(noon + 60))[0]
    c.publish(noon + 43200 + 125)
    verdict(done.returncode or during == 200 or leaver != 401 or after != before or "1.0" not in settings[0] or "moved" not in settings[1]
            or c.run("admin", "incident", "list").stdout != incidents,
            f"{before} {after} {settings} {leaver} {incidents!r} {s.names('witness/', 'moved')} {problems(c)}")
