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

**What is left.** If a crowd runs dry within a span and newcomers are then counted, the anchors look like those of uneven listeners, and the interval can still miss.

**Test.** `EstimateErrorsTest.soDoesAKeyOfASpansLastMinutesWhereAllRanOutTogether`, in which over 99% of the intervals missed before.
