"""A3075: a day's hours never get an acquired track if the day's own rows were copied after the change and before the export saw it.

Promise (guides/postgresql.md): "Each day that the cluster can read is kept equal to it, also if ... your token's label acquires a track."
Trigger: a label's own export. The catalogue changes between the copy of a day's hours and that of the day; a relay only times that.
With --old, no race: 6.0.0 made the schema, and copied the day again for its delay marks after the change.
The control changes the catalogue after the run. Expected: a fresh export's tables. Got: `daily` has the track, `hourly` never.
"""
from tables import *

with Service() as c, Postgres() as pg:
    c.store("hit,Hit,Ada,Harbour", "moved,Moved,Cy,Rival")
    c.play("hit", 1000, "US")
    c.play("moved", 5000, "SE")
    token = c.token("harbour", "--where", "label=Harbour")
    c.clock("2026-03-06T23:30:00Z")

    def export(schema="kept"):
        c.export(pg.url(schema), "--from", "2026-03-05", token=token)

    def acquire():
        c.update("moved,Moved,Cy,Harbour")
    if "--old" in sys.argv:
        c.home = OLD
        export()
        CONTROL or acquire()
        c.clock("2026-03-08T00:01:00Z")
        export()
        c.home = HOME
    else:
        todo = [] if CONTROL else [acquire]
        relay(c, lambda path: todo.pop()() if todo and "since=1440m" in path else None)
        export()
    CONTROL and acquire()
    export()
    c.clock(c.now + 3 * 3600)
    export()
    export("fresh")
    found = differences(pg, "kept", "fresh")
    verdict(bool(found), f"beside a fresh export: {found}")
