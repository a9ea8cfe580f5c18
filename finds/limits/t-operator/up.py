from ops import *
with Ops(4, mib=1536, home=OLD) as c:
    c.tick(3)
    with Flood(c, 4, 4, listeners=1e12, tracks=20e3) as load:
        watch(c, load); load.set(rate=150e3); until(lambda: load.seen["done"] > 3e6, 70); load.set(rate=4e3); c.sizes()
        def roll(to, mark=True):
            for n in ["n4", "n2", "n1", "n3"]:
                if mark: c.do("admin", "maintenance", "begin", n)
                c.kill(n, sign=signal.SIGTERM if mark else signal.SIGKILL); c.runs[n] = to; c.start(n)
                c.do("status", "--wait", "3m")
                if mark: c.do("admin", "maintenance", "end", n)
        roll(HOME); c.sizes()
        load.set(rate=150e3); until(lambda: load.seen["done"] > 7.5e6, 100); load.set(rate=4e3); c.sizes(); c.do("status")
        time.sleep(30); c.sizes(); roll(OLD, False); c.sizes(); c.do("status")
        check(c, load)
