# A2708, A2709: `delayed` weighed events by the time of day

**Found by** a model tester of 6.0.0.

**How it showed.** India's feed was down for the last three hours of its day. The day read 100,800 for 115,200, with no mark, and `fell` (A2708). A feed that always ran ten minutes late marked every whole day, though 0.7% of its events moved (A2709).

**Cause.** The delays' sample takes a listener's nth event of the UTC day with a chance of about 0.7/n. The mark compared sampled events of different times as if each stood for as many events.

**Fix.** `SampleWeights` measures how many events a sampled one stands for, in the period and in the minutes in which the moved ones arrived. It takes them from the tally of counted events, which samples all events alike. The ratio is drawn towards 1 as far as noise could explain it, so a small region is judged as before. This only reads published values, so old days gain from it too.
A new, even sample was not built. By arithmetic it has three times the noise, and under generous caps it takes nothing.

**Cost.** Each group's read has one more key, though it now leaves out the delay classes that cannot matter. The rate is that of all events which arrived in the same quarter of an hour or, for long delays, the same hours. Delayed events that are their listeners' first, among prompt ones that are not, still weigh too much. Days without estimates have no tallies, and are judged as before.

**Tests.** `SampleWeightsTest`, and the two former expected failures of `DelayMarksIT`. That of A2709 had sent a listener's late first play and her 99 others in one minute, which no published value can tell from a tenth of them being late. The others now come a quarter of an hour later.
