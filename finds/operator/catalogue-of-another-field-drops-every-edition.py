"""3045: a catalogue that describes another field drops the records that earlier days were counted with, unasked and without a word.

Promise (reference/rollups.md): "So that old days stay readable, a new catalogue keeps the records that they were counted with." Only
`remove --forget` gives them up.
Trigger: the key's `track` becomes `isrc`, so the catalogue is stored again with `--describes isrc`.
Expected: a label reads its published row of an earlier day as before, or the command refuses. Got: exit 0, and the row is gone for the label.
A restore of last night's backup does not bring it back.
Control: the new catalogue describes `track`, as before.
"""
from operating import *

DAY = "2026-03-07"
RECORDS = "track,isrc,title,artist,label\nt1,I1,One,Ada,Harbour\nt2,I2,Two,Bo,Rival\n"


def settings(field):
    return f'key = ["{field}", "region"]\n{EXACT}[[rollups]]\nkey = ["label", "artist"]\nshare = 0.2\nfrom_catalogue = true\n'


with Cluster(nodes=1, config=settings("track"), clock="2026-03-06T22:55:00Z") as c:
    catalogue(c, RECORDS)
    label = c.run("admin", "token", "create", "harbour", "--role", "analyst", "--where", "label=Harbour", check=True).stdout.strip()
    c.clock(f"{DAY}T00:01:00Z")
    assert counted(c.send(plays("a", 300, c.now, track="t1"))) == 300
    field = "track" if CONTROL else "isrc"
    apply(c, settings(field))
    c.clock("2026-03-08T00:02:00Z")
    backup = back_up(c)

    def reads():
        code, row = ask(c, "/v1/counts", label, label="Harbour", artist="Ada", minute=DAY)
        top = ask(c, "/v1/top", label, key="label,artist", minute=DAY)[1]
        return code, row.get("count", row.get("detail")), [row["count"] for row in top.get("rows", [])]
    before = reads()
    assert before == (200, 300, [300]), before
    stored = catalogue(c, RECORDS + "t3,I3,Three,Cy,Rival\n", "--describes", field, check=False)
    after = reads()
    restore = c.run("admin", "restore", backup)
    verdict(after != before, f"the label read {before}. The store gave {said(stored)} Then it read {after}, and after a restore ({said(restore)}) {reads()[::2]}")
