"""S3079: a label's token gets a rival's incidents by naming a key that the cluster has never had.

Promise (guides/access.md): a label sees "those that can mark one of Harbour's rows"; what is outside a scope "looks as if it did not exist".
Trigger: GET /v1/incidents?key=label on a cluster whose only key is track and region. The control names that key.
Expected: no incident, or a refusal. Got: the time and region of an incident of the rival's track.
"""
from tables import *

with Service() as c:
    c.store("hit,Hit,Ada,Harbour", "theirs,Theirs,Bo,Rival")
    c.clock("2026-03-05T23:01:00Z")
    c.run("admin", "incident", "add", "--from", "2026-03-05T22:10:00Z", "--to", "2026-03-05T22:20:00Z", "track=theirs", "region=JP", check=True)
    code, text = c.http("/v1/incidents", c.token("harbour", "--where", "label=Harbour"), key="track,region" if CONTROL else "label")
    verdict(code == 200 and bool(json.loads(text)["incidents"]), f"{code} {text}")
