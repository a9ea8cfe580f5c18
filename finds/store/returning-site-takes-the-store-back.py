"""3090: a replaced cluster that returns after its successor's first release is called rolled back, and `recover` lets it take the store back.

Promise (guides/backups.md): "If another run of the cluster has taken the store over, this one halts. Stop it." By N2504, `recover` never
offers `take-over-store` there, "since a script confirms that name".
Trigger: a site goes dark, and is recovered elsewhere. The successor publishes. The site's power returns after that, and whoever is on call
there runs the guide's `recover`, as `status` says to. (The two take turns here, since they have the same address.)
Expected: it is told that it has been replaced, and takes nothing over.
Got: "rolled back", and exit 0. The live successor then halts: events get `retry`, and reads 503.
Control: the site returns before the successor's first release.
"""
from storing import *

EVERY_STEP = "restore,abandon-day,give-up-days,take-over-store"

with Store() as s, RealCluster(tomorrow("23:30:00"), NOISY + s.settings(), nodes=1) as c:
    midnight = tomorrow("00:00:00") + 86400

    def turn_to(arriving, leaving):
        c.kill(*c.processes)
        (c.dir / "nodes").rename(c.root / leaving)
        (c.root / arriving).rename(c.dir / "nodes")
        c.start("n1")
        c.all_up()

    c.send(plays("a", 2000, c.time()))
    c.publish(midnight - 27 * 60)
    s.await_minute(midnight - 28 * 60)
    c.leap(midnight - 20 * 60)
    turn_to("unused", "former")
    c.run("admin", "recover", "--backup", s.url(), "--confirm", EVERY_STEP, check=True)
    if not CONTROL:
        c.publish(midnight + 125)
        s.await_minute(midnight + 60)

    turn_to("former", "successor")
    until(lambda: (withheld(c) or {}).get("halted"), 90, "the halt")
    print("the former site:", withheld(c))
    claims = s.names("writers/")
    done = c.run("admin", "recover", "--backup", s.url(), "--confirm", EVERY_STEP)
    print(done.stdout, done.stderr)
    taken = s.names("writers/") != claims

    turn_to("successor", "former")
    c.leap(midnight + 600)
    until(lambda: (withheld(c) or {}).get("halted") or read(c, midnight + 540, patience=0)[0] == 200, 60)
    got = read(c, midnight + 540, patience=3)
    verdict(taken or got[0] != 200, f"recover on the replaced site gave exit {done.returncode}, and took the store: {taken}. "
            f"The successor reads {got}, and says {withheld(c)}")
