"""3040: incidents are not rationed, so an operator's token can push its own changes out of the audit log and the signed statement.

Promise (reference/limits.md, SEC7): `admin audit` lists every change, and an entry stays long enough that a daily backup misses none.
Trigger: a token raises epsilon and creates another token. Then it adds and removes one incident, 5,100 times each.
Expected: the flood is refused, as one of tokens or settings is, and both changes are in the log and the statement.
Control: the flood is of settings.
"""
from operating import *

DAY = "2026-03-06"

with Cluster(nodes=1, config=NOISY, clock=f"{DAY}T05:00:00Z") as c:
    apply(c, "[privacy]\nepsilon = 20\n")
    c.run("admin", "token", "create", "backdoor", "--role", "operator", check=True)
    settings = c.call("/v1/admin/show-config", "operator", {})["settings"]
    minute = int(c.now // 60)
    incident = {"incident": {"firstMinute": minute - 5, "lastMinute": minute, "where": {"region": "DE"}}}
    began, taken = time.time(), 0
    for i in range(10200):
        code, text = (c.http("/v1/admin/apply-config", "operator", {"settings": settings | {"retentionDays": 100 + i}}) if CONTROL
                      else c.http("/v1/admin/" + ("remove" if i % 2 else "add") + "-incident", "operator", incident))
        if code == 409:
            break
        assert code in (200, 429, 503), (code, text)
        taken += code == 200
    log = c.run("admin", "audit", check=True).stdout
    (c.root / "q.jws").write_text(c.run("privacy", "statement", "--from", DAY, "--to", DAY, check=True).stdout)
    statement = c.run("privacy", "verify", c.root / "q.jws", check=True).stdout
    found = {name: "backdoor" in text and "apply-config" in text for name, text in (("audit log", log), ("statement", statement))}
    verdict(not all(found.values()), f"{taken} orders were taken in {time.time() - began:.0f} s; the two changes are in: {found}")
