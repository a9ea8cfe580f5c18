"""A3527: two albums of one name are still added up, in a label's report and where their artists are namesakes.

--ids gives the albums ids, which mends only the look-up. The control gives them different names.
"""
from cluster import *

RECORDS = ["a,Ada,x,Hits,Harbour,2020", "b,Ada,y,Hits,Attic,2021", "c,Cy,z,Gold,Harbour,2020", "d,Di,w,Gold,Harbour,2019"]
IDS = "--ids" in sys.argv
if CONTROL:
    RECORDS = [r.replace("Hits", "Two").replace("Gold", "Silver") if r[0] in "bd" else r for r in RECORDS]
with Cluster(1, EXACT + '[[rollups]]\nkey = ["track"]\nshare = 0.2\n') as c:
    lines = ["track,artist,artist_id,album,label,released" + ",album_id" * IDS] + [r + f",{r[0]}1" * IDS for r in RECORDS]
    c.call("/v1/catalogue", "operator", "\n".join(lines).encode(), kind="text/csv")
    c.send([event(f"{track}{i}", f"{track}{i}", c.now, track) for track, n in zip("abcd", (100, 200, 400, 800)) for i in range(n)])
    c.clock("2026-03-07T00:05:00Z")
    code, hits = c.http("/v1/counts", album="Hits", minute="2026-03-06")
    done = c.run("report", "label=Harbour", "--from", "2026-03-06", "--to", "2026-03-06", cwd=c.root, check=True)
    gold = [line for line in (c.root / done.stdout.split()[-1]).read_text().splitlines() if line.startswith("album,Gold")]
    verdict(b'"count":300,' in hits or any(",1200," in line and "good" in line for line in gold), f"album=Hits gives {code} {hits[:110]}, and the report has {gold}")
