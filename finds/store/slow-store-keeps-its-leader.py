"""A store that is slow for every node, or down for all while a node is down too, must not move the lead, halt the cluster or stop events."""
from storing import *

with Store() as s, Small(3, EXACT + s.settings(), mib=1024) as c:
    c.tick(speed=4)
    with Flood(c, 1, 4, rate=20000, tracks=50000) as load:
        def watch(what, long):
            leaders, first, done = [], c.latest(), load.seen["done"]
            for _ in range(long // 2):
                code, text = c.http("/v1/status", "operator", node=c.alive()[0], timeout=2)
                if code == 200 and (name := json.loads(text)["controller"]) not in leaders[-1:]:
                    leaders.append(name)
                time.sleep(2)
            say(what, "leaders", leaders, "minutes", first and ((c.latest() or 0) - first) / 60, "lag", c.now - (c.latest() or 0), "events", load.seen["done"] - done)
            return leaders
        watch("sound", 16)
        s.fault = lambda *_: time.sleep(3)
        slow = watch("3 s a request", 50)
        c.kill(*c.names)
        c.start(*c.names)
        again = watch("and all restarted", 70)
        s.fault, s.down = lambda *_: None, True
        c.kill("n3")
        watch("store and n3 down", 40)
        s.down = False
        c.start("n3")
        assert load.settle()
        c.now += 60
        until(lambda: (c.latest() or 0) >= c.now - 130, 60, "releases")
        verdict(len(slow) > 1 or len(again) > 2 or load.wrong(), f"{load.seen['verdicts']} {load.wrong()[:3]}")
