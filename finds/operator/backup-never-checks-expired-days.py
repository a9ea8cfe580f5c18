"""3041: `admin backup` does not check the days that only the backup still has, and calls a damaged folder up to date.

Promise (guides/backups.md): "Each run adds the finished days that the folder lacks, checks the others". The reference: "Each run checks
and mends the days that are already there."
Trigger: a backed-up day passes retention.days. One of its files is damaged, a nightly backup runs, and then a second file is damaged.
Expected: that run mends the file from its parity, or fails. Got: "is up to date" both nights, and the day cannot be restored.
Control: the day has not expired.
"""
from operating import *

DAY = "2026-03-06"


def damage(file):
    content = bytearray(file.read_bytes())
    content[len(content) // 2] ^= 1
    file.write_bytes(content)


with Cluster(nodes=1, config=EXACT + f"[retention]\ndays = {30 if CONTROL else 1}\n", clock=f"{DAY}T23:55:00Z") as c:
    assert counted(c.send(plays("a", 200, c.now))) == 200
    c.clock("2026-03-07T00:05:00Z")
    backup = back_up(c)
    c.clock("2026-03-08T00:05:00Z")
    back_up(c)
    assert read(c, DAY)[0] == (200 if CONTROL else 410)
    nights = []
    for shard in (0, 1):
        file = backup / DAY / f"{DAY}.{shard}"
        sound = file.read_bytes()
        damage(file)
        damaged = file.read_bytes()
        done = c.run("admin", "backup", backup)
        nights.append((done.returncode == 0 and file.read_bytes() == damaged and DAY not in done.stderr, said(done)))
    apply(c, EXACT + "[retention]\ndays = 30\n")
    restore = c.run("admin", "restore", backup)
    top = ask(c, "/v1/top", minute=DAY, patience=10)
    verdict(any(unseen for unseen, _ in nights),
            f"the backups said {[text for _, text in nights]}; the restore {said(restore)}; the day's top gives {top[0]}")
