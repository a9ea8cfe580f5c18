# H528: streams of different minutes fell to 75 rows a second

**Found by** a model that tested the fix of [H251](H251.md), and had not written it.

**How it showed.** 18 readers at 18 minutes of 400,000 rows had 0.4 million rows after 240 s. 4.0.0 gave all 7.2 million in 170 s.

**Cause.** That fix asked for pages of 768 rows. The releases did not fit the counters' cache, so each page worked one out anew.

**Fix.** A slow reader gets whole pages again, and keeps up to 512 KiB of each in compressed form (`ParkedRows`).

**Cost.** Rows that do not compress are asked for several times.

**Test.** `ParkedRowsTest`.
