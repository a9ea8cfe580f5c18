# R4: a heap of 640 MiB refused reads within the limits

**Found by** a model that took the documented limits to their ends and had not written the code.


**How it showed.** A look-up of 31 MiB, movers and a series, each of 250,000 keys, got 413.

**Cause.** The body was charged three times over, and each key and point a fixed allowance on top.

**Fix.** That of [S1](S1.md): reads hold less, and reserve what they hold. Movers keep no totals, and no map unless they have groups.

**Test.** `LargeReadIT.theLeastHeapTakesTheMostKeys`.
