# A573: a key played late in a burst can get a narrow interval far below its raw count

**Found by** a model that tested the fix of [A81](A81.md). 4.0.0 has it too.

**How it showed.** 3,200 listeners each played about 190 times within one span, under fixed caps of 120 points and without noise. A key of the last minutes read 3 (-3 to 10) for 400, and the next 0 (0 to 0).

**Cause.** `Bursts` bounds a key's ratio of refused to counted events by a polynomial of its span's ratio. That suits uneven listeners, some of whom still have points at the span's end.
Listeners who are alike run out together, and then the ratio has no bound.

**Fix, in estimator 6.** `DrySpells` adds a group's refusals to every upper end, for each span that kept under 5%, and for a span whose ratio rose steeply while hardly anything has counted since.
Values are still shown. Paced caps cannot run dry, and self-set caps' activity bounds what was refused for want of points, so ordinary days are unchanged.

| Not built | Why |
|---|---|
| No upper end after such a span | It withholds the steady keys' sound values too. |
| Reading the tallies every four minutes | It finds any dry spell, but nearly quadruples the tallies that each read fetches. |
| A tally of listeners who ran out | It changes the ledger's verdicts, the budget and the proof. |

**The second fix.** That rule took any later counted events as a sign that the listeners still had points, so newcomers switched it off. But points do not come back: if the same listeners go on, the ratio stays high.
Now later events count only until the ratio falls under half of the steep span's.

Fans who repeat a release also make the ratio leap and fall. The first try therefore gave every key a useless upper end for the rest of the day, in 6 of 8 such days under fixed caps.
So a span is left out if repeats explain it: by the activity under self-set caps, and otherwise by the tally of filled keys. That tally must be the whole day's, since fans fill their key a span before they stop.

The table has the share of readings, up to midnight, whose upper end was too low for a key of the span's last four minutes. Crowds of 100,000 and a million had 120 points, which lasted 10, 16 or 22 minutes.
The draws and the times of day were not those on which the rule was tried. These are fixed caps; self-set ones differ by under 2 points.

| Other listeners | Before | Now |
|---|---|---|
| None, or some who come within the span | 0% | 0% |
| Come at the span's end | 92% | 0% |
| Come 100 minutes later | 81% | 0% |
| As many, who play all day | 45% | 8% |
| Twenty times as many, who play all day | 97% | 19% |
| Twice as many, who stop as the crowd comes | 9% | 9% |

It has a cost in small audiences, whose tallies cannot show that repeats explain a span. Of twelve kinds of release day with 100,000 listeners, six under fixed caps and one under self-set caps
gave a steady key an upper end over four times its raw count in some readings, where none did before. With two million listeners nothing changed.

The rule was taken back for half an hour, because `PostgresIT` had failed twice. That was the test's own luck: with or without the rule, 247 of 2,000 draws of its day's noise withheld the ratio that it reads. It now has less noise.

**What is left.** A span that does not rise steeply is not caught. If the points last 27 of its 32 minutes, nearly every interval of such a key misses, with or without other listeners. So it does where the crowd is small beside its region.
A lower threshold only moves that edge, since any refused event may have been this key's. For a crowd too small to show in the tallies there is no fix, as for [A14](A14.md).

**Tests.** `EstimateErrorsTest.soDoesAKeyOfASpansLastMinutesWhereAllRanOutTogether`, in which over 99% of the intervals missed before, and `DrySpellsTest`, whose `soItDoesWhereTheCrowdRanOutJustBeforeTheSpansEnd` is expected to fail.

**In 7.0.0,** a key of the dry minutes has [refused listeners](../refused-listeners.md) and no count to explain them, so it loses its upper end. 5,000 plays that read 32 (4 to 48) now have none, and the expected failure passes.
It takes some hundreds of listeners who are drawn on that key, and one who has been refused for long was drawn before. Such crowds are left to `DrySpells`, or are [A14](A14.md).
