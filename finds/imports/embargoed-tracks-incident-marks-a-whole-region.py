"""A3077: in a regional token's tables, one embargoed track's incident marks every track (a twin of rivals-incident-marks-all-of-a-label).

Promise (guides/postgresql.md): `quality` and `high` are "as `get` shows them".
Trigger: a token with --where region=SE, and an incident of one track that is embargoed (or that the catalogue lacks).
In the control the track is out. Expected: only that track is incomplete, as in the API. Got: all are, and lose their upper ends.
"""
from tables import *

with Service() as c, Postgres() as pg:
    c.store("hit,Hit,Ada,Harbour,2020", "soon,Soon,Bo,Harbour," + ("2020" if CONTROL else "2027-01-01"), columns="track,title,artist,label,released")
    c.play("hit", 1000, "SE")
    c.play("soon", 500, "SE")
    c.clock("2026-03-05T23:01:00Z")
    c.run("admin", "incident", "add", "--from", "2026-03-05T22:10:00Z", "--to", "2026-03-05T22:20:00Z", "track=soon", check=True)
    token = c.token("sweden", "--where", "region=SE")
    c.export(pg.url(), token=token)
    api = {row["track"]: bool(row.get("incomplete")) for row in c.call("/v1/top", token)["rows"]}
    copied = {row["track"]: row["quality"] == "incomplete" for row in pg.rows("SELECT * FROM latest")}
    verdict(api != copied, f"incomplete in the API: {api}; in the tables: {copied}")
