import pathlib, sys
sys.path[:0] = ["bugs", "bugs/6.0.0-privacy"]
from imports import *  # noqa

def lines(path, events):
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text("".join(json.dumps(e) + "\n" for e in events))
    return path

def plays(day, n, tag="", at="12:00:00"):
    return [event(f"{day}-{tag}{i}", f"{tag}{i}", f"{day}T{at}Z") for i in range(n)]

def count_of(c, day):
    code, text = c.http("/v1/counts", track="trk", region="US", minute=day)
    return json.loads(text)["count"] if code == 200 else None
