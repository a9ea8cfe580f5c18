"""A3076: once an export of a key with names goes on with a --see-ahead token, the rows that the embargo hid are never copied.

Promise (guides/postgresql.md): "Each day that the cluster can read is kept equal to it"; issue 78: equal to a fresh export, or it fails.
Trigger: a rollup by artist is exported with a plain analyst's token while an artist is embargoed. The operator then gives the export
a --see-ahead token, as the guide advises. The release date passes. The control keeps the plain token.
Expected: a fresh export's tables, or a refusal. Got: exit 0, and the artist's earlier hours and days are missing for good.
"""
from tables import *

with Service('[[rollups]]\nkey = ["artist"]\nfrom_catalogue = true\nshare = 0.3\n') as c, Postgres() as pg:
    c.store("hit,Hit,Ada,Harbour,2020", "soon,Soon,Newcomer,Harbour,2026-03-09", columns="track,title,artist,label,released")
    c.clock("2026-03-06T22:00:00Z")
    c.play("hit", 1000)
    c.play("soon", 500)
    c.clock("2026-03-08T01:01:00Z")

    def export(schema, token):
        return c.export(pg.url(schema), "--key", "artist", "--from", "2026-03-06", token=token, check=False).returncode
    assert export("kept", "analyst") == 0
    token = "analyst" if CONTROL else c.token("postgres", "--see-ahead")
    export("kept", token)
    c.clock("2026-03-09T01:01:00Z")
    code = export("kept", token)
    assert export("fresh", token) == 0
    found = differences(pg, "kept", "fresh")
    verdict(code == 0 and bool(found), f"exit {code}; beside a fresh export: {found}")
