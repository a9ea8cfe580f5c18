"""3042: `admin catalogue store` is not refused when a later change overtakes it. It sends itself again, and undoes that change.

Promise (reference/catalogue.md): "If two changes overlap, the slower is refused and can be sent again."
Trigger, with no fault: the nightly `store` of a large file is under way when an `update` puts a release off.
Expected: the store fails, or the update holds. Got: both exit with 0, the update is gone, and analysts read the release on its old date.
Control: the update comes after the store.
"""
from operating import *

HEADER, RECORD = "track,title,artist,released\n", "new,Secret Song,Ada,{}\n"

with Cluster(nodes=1, config=NOISY, clock="2026-03-06T23:55:00Z") as c:
    catalogue(c, HEADER + RECORD.format("2026-03-07"))
    nightly = c.root / "nightly.csv"
    nightly.write_text(HEADER + RECORD.format("2026-03-07") + "".join(f"t{i},Title {i},Artist {i % 9999},2020\n" for i in range(2_000_000)))
    stored = []
    store = threading.Thread(target=lambda: stored.append(c.run("admin", "catalogue", "store", nightly)))
    store.start()
    if CONTROL:
        store.join()
    else:
        until(lambda: list(c.folder("n1").glob("data/**/drafts/*")), 60, "the upload to begin")
    updated = catalogue(c, HEADER + RECORD.format("2026-04-03"), verb="update")
    assert CONTROL or "has 1 records" in updated.stdout, "the update was not the faster"
    store.join()
    c.clock("2026-03-07T00:02:00Z")
    title = c.call("/v1/counts", track="new", region="US").get("title")
    verdict(title is not None, f"the update gave {said(updated)}; the store {said(stored[0])}; on 7 March an analyst reads the title {title!r}")
