# A3542: large crowds still read narrow and low

**Found by** a model that tested the first form of [refused listeners](../refused-listeners.md), with real noise and 160,000 listeners. No release had that form.

**How it showed.** 2,000 fans played a 12-track album ten times, and its 240,000 plays read 143,094 to 186,517. And 500 fans played a large track 50 times, and its 48,927 read 26,319 to 34,180.

**Causes.** Each fan is noted on one of the twelve tracks, where the noise hid them, and sums did not add notes up. The large track's notes were held against all refusals that its estimate had added back, of which ordinary notes show only a fifth.

**Partly fixed.** An estimate carries its `NotedRefusals` into sums, which are tested as a whole. Each note also counts for its group, and a total's notes are held against the group's.

**Still open.** Run again with one crowd, the album was withheld, and ordinary keys held 98 to 99%. But with 17 crowds in one region, both cases above still missed by a half: their notes were within three times the region's.
A margin of 2 in place of 3, and a rule that a total keeps an earlier anchor's verdict, were not tried for lack of time. That case has no test.

A sum in SQL of single tracks' rows does not add notes up. Nor does an album's later hour inherit its total's verdict, as a single key's does. Both are part of [A14](A14.md).

**Tests.** `UnusualAudiencesTest.theSumOfAnAlbumThatFansRepeatHasNoUpperEnd`, `RefusedCrowdTest.soHasItAmongListenersWhoLoseMuch`.
