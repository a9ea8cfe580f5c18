"""A3063: following `send`'s advice on event ids with a dot between the thousands still counts events twice.

Promise (issue 77, part 4): "An id has one reading", and following `send`'s own advice must not publish more events than there are.
Trigger: a spreadsheet in a German or Spanish locale writes the event ids 1 to 1500 as 1 ... 999, 1.000, 1.001 ... 1.500. `send` counts all
but 1.000, of which it says "export the column as whole numbers". The user does that, and sends the file again.
Expected: 1500. Got: 2000.
Control: the locale is English (1,000), where all of them are refused at first.
"""
import os
import sys

sys.path.insert(0, os.environ.get("BUGS", "bugs"))
from cluster import *

EVENTS = 1500


def send(spell):
    file = c.root / "plays.csv"
    file.write_text("event_id;user;track;region;time\n" + "".join(f"{spell(i)};u{i};trk;US;{stamp(c.now)}\n" for i in range(1, EVENTS + 1)))
    done = c.run("send", file)
    print(done.returncode, done.stdout, done.stderr[:900])


with Cluster(nodes=1) as c:
    c.begin()
    send(lambda i: f"{i:,}".replace(",", "," if CONTROL else "."))
    send(str)
    c.clock(c.now + 60)
    verdict(c.count() != EVENTS, f"the sheet has {EVENTS} events, and the published count is {c.count()}")
