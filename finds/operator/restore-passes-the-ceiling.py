"""3044: `admin restore` brings in settings that are above the daily ceiling, and days are planned with them.

Promise (guides/privacy-officer.md): "A ceiling is set when a cluster is created, and no token can change it. Whoever can write the nodes' node.json can."
Trigger: the operator starts her own copy of the folders that `init` wrote, which the recovery guide has her keep, without the ceiling. She
applies epsilon 20 there, backs that up, and restores it into the live cluster. No file of a live node is touched.
Expected: the restore or the plan is refused. Got: the live cluster publishes at epsilon 20 under a ceiling of 2.
Control: the same settings are given to the live cluster with `config apply`.
"""
from operating import *

LARGE = "[privacy]\nepsilon = 20\n"


class Capped(Cluster):
    def run(self, *arguments, **more):
        return super().run(*arguments, *(["--max-epsilon", "2"] if arguments[0] == "init" else []), **more)


with Capped(nodes=1, config=NOISY, clock="2026-03-06T22:50:00Z") as c:
    c.clock("2026-03-06T22:52:00Z")
    if not CONTROL:
        c.kill("n1", sign=signal.SIGTERM)  # only so that the copy can have its ports
        live, c.dir = c.dir, c.root / "copy"
        shutil.copytree(live, c.dir, ignore=shutil.ignore_patterns("data", "witness*"))
        config = json.loads((c.folder("n1") / "node.json").read_text())
        del config["genesis"]["ceiling"]
        (c.folder("n1") / "node.json").write_text(json.dumps(config))
        c.start("n1")
        c.all_up()
        c.begin("--first-start")
        c.healthy("1m")
        apply(c, LARGE)
        back_up(c)
        c.kill("n1")
        c.dir = live
        c.start("n1")
        c.healthy()
    c.clock("2026-03-07T00:02:00Z")
    assert try_settings(c, LARGE).returncode == 1
    restore = None if CONTROL else c.run("admin", "restore", c.root / "backup")
    c.clock("2026-03-08T00:02:00Z", publish=False)
    until(lambda: c.http("/v1/counts", track="trk", region="US", minute="2026-03-08T00:01:00Z")[0] == 200, 60)
    code, budget = ask(c, "/v1/privacy/budget", **{"from": "2026-03-08", "to": "2026-03-08"})
    verdict(code == 200 and budget["epsilon"] > 2, f"the restore gave {restore and said(restore)}; 8 March has {budget}")
