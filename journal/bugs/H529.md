# H529: downloads were cut in mid-file by busy counters

**Found by** a model that tested the fix of [H251](H251.md), and had not written it.

**How it showed.** About half of eight downloads of different minutes got 200 and then broke off, as in 4.0.0.

**Cause.** The counters shed large reads that have waited 8 s, and a later page was shed like a first one.

**Fix.** A later page is asked for up to 30 times.

**Cost.** Under overload, downloads that have begun crowd out new ones.

**Test.** `DownloadTest.busyCountersCutNoDownloadThatHasBegun`.
