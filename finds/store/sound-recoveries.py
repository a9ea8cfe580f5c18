"""Ways out that the halt's rules must leave open: a store that is lost with the machines, and one that is lost during a restart."""
from storing import *

STEPS = "restore,abandon-day,give-up-days,take-over-store"
with Store() as s, RealCluster(tomorrow("23:56:00"), NOISY + s.settings(), nodes=1) as c:
    midnight = tomorrow("00:00:00") + 86400
    lost = set()
    s.fault = lambda method, path: any(folder in path for folder in lost) and (403, b"<Error><Code>AccessDenied</Code></Error>")

    def move(old, new):
        shown = c.run("admin", "config", "show", check=True).stdout
        say("move to", new, said(done := try_settings(c, shown.replace(f"backups/{old}", f"backups/{new}")))[:300])
        return done

    c.send(plays("a", 2000, c.time()))
    c.publish(midnight + 125)
    before = read(c, midnight - 60)
    lost.add("prod")
    c.kill("n1")
    c.start("n1")
    c.all_up()
    say("a token while the store is awaited:", said(c.run("admin", "token", "create", "k", "--role", "analyst", timeout=200))[:300])
    move("prod", "second")
    c.publish(midnight + 250)
    say("a token now:", c.run("admin", "token", "create", "k2", "--role", "analyst").returncode, problems(c))
    backup = back_up(c)

    lost.add("second")
    c.lose_every_machine(midnight + 900)
    say("recover", said(c.run("admin", "recover", "--backup", backup, "--confirm", STEPS)))
    move("second", "third")
    say("recover", said(done := c.run("admin", "recover", "--backup", backup, "--confirm", STEPS)))
    say(read(c, midnight - 60), before, problems(c), re.findall("url.*", c.run("admin", "config", "show").stdout))
    c.publish(midnight + 86400 + 65)
    verdict(done.returncode or read(c, midnight - 60) != before, f"marks: {s.names('witness/', 'third')}")
