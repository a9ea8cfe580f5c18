# O557: `admin backup` fails once a day's cut-off end is back (open)

**Found by** a model that tested the second fix of L29, and had not written it.

**How it shows.** A day is backed up by hand while its end is cut off, and then the nodes return. Each later backup fails until the day's folder is moved away. Until the next release, `latest` also stays 503.

**Cause.** `Backup.update` demands equal releases. `CutOffEnds.bringBack` leaves the newest publication as it was.

**Why it is open.** A manifest has only a fingerprint of the releases, so the command cannot tell a shorter day from another history, whose only copy it must not replace.

**Test.** `StoreOrdersTest.anEndThatComesBackIsTheNewestReleaseAgain`, expected to fail. The failing backup has no test.
