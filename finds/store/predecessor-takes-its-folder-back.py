"""A replaced site that is told to take its folder back, or to abandon its day, must publish none of its successor's minutes. UPGRADED=1 stays at level 6."""
from storing import *

EVERY_STEP = "restore,abandon-day,give-up-days,take-over-store"
with Store() as s, RealCluster(tomorrow("23:30:00"), NOISY + s.settings(), nodes=1, home=OLD if os.environ.get("UPGRADED") else HOME) as c:
    midnight, c.home = tomorrow("00:00:00") + 86400, HOME

    def turn_to(arriving, leaving):
        c.kill(*c.processes)
        (c.dir / "nodes").rename(c.root / leaving)
        (c.root / arriving).rename(c.dir / "nodes")
        c.start("n1")
        c.all_up()

    def after(*order):
        done = c.run("admin", *order)
        c.leap(c.time() + 120)
        time.sleep(12)
        seen.append(read(c, midnight, patience=0))
        say(order, said(done)[-160:], seen[-1], (withheld(c) or {}).get("reason"))

    c.send(plays("a", 2000, c.time()))
    c.publish(midnight - 27 * 60)
    s.await_minute(midnight - 28 * 60)
    c.leap(midnight - 20 * 60)
    turn_to("unused", "former")
    c.run("admin", "recover", "--backup", s.url(), "--confirm", EVERY_STEP, check=True)
    c.publish(midnight + 125)
    s.await_minute(midnight + 60)
    published, seen = read(c, midnight), []
    turn_to("former", "successor")
    time.sleep(20)
    after("skip-store-check")
    after("recover", "--backup", s.url(), "--confirm", EVERY_STEP + ",skip-store-check")
    if os.environ.get("ABANDON"):
        after("abandon-day", stamp(midnight - 1)[:10])
    after("take-over-store")
    after("recover", "--backup", s.url(), "--confirm", EVERY_STEP)
    verdict(any(got[0] == 200 and got != published for got in seen), f"{published}, then {seen}")
