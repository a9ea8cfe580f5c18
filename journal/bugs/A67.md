# A67: a count that came back out of date could keep its key from being listed

**Found by** a model that read the code. Another one showed it and fixed it.

**Cause.** The fix of [A60](A60.md) checks the pages that a minute changed. But a candidate's bar, the test of a key that has passed its bar, and a known key's test also read counts in minutes without rows.
An old count failed them unnoticed. Other copies outvote that, but a lone node would list the key late.

**Fix.** Each of the three checks the count's page if keys have spilled. If it is out of date, the copy goes back to its checkpoint.

**Cost.** 256 additions for each such read, only on a node whose keys have spilled.

**Tests.** `OutOfDateCountTest`. Three cases fail without the fix, and the fourth is their control. It was not shown on real nodes.
