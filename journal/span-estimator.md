# Scaling each span by its own refused share

Version 4 of the estimator. [accuracy.md](../docs/internals/accuracy.md#count-or-estimate) says what it does.

## The problem

Version 3 knew of a key's timing only how it leaned to the two halves of the day so far. Every day that was unlike the usual one needed an allowance of its own, and each allowance broke something else
([A41](bugs/A41.md), [A63](bugs/A63.md), [A72](bugs/A72.md) to [A81](bugs/A81.md)). The last round of them was withdrawn: it made right estimates null, and it changed a version that had published days.

## The design

| Part | Choice | Why |
|---|---|---|
| The group's ratio in each span | Read the day whole, then halve it as the tree does, each half starting from its whole (`TrafficReader`). | One span's tallies have as much noise as the day's. A Gaussian process over the spans was not built: it costs the cube of their number for each group, and ratios run from 0 to over 50. |
| The key | Between a direct estimate and a steady fit, by how badly it fits (`NoiseFilter`). | It is a few dot products for a row. The best linear filter needs a matrix for each size of key, and was not built. |
| Small keys | They stay direct. | Pulled towards the fit, a sum of 100 small keys of the night was 2.8 times too high. |
| A key's values at the anchors | Counters read them only for the rows that they send, and keep them for the half hour. | Columns for all listed keys would take 360 bytes a key in each cached release. |
| Everyone's repeats ([A44](bugs/A44.md)) | A sixth tier, within the norm that was unused. | Splitting the refusals by cause costs no norm, but adds 41% to their noise. That was not built. |

## What it gave

Generated days of 150 million events, seed 2, with the same listeners and noise seed for both versions. Settings were chosen on seed 1 of `albums` and on the tests' simulated days. No known keys.

| Day | Useful share: version 3, 4 | Right rows | Totals inside their intervals | Hours that are null |
|---|---|---|---|---|
| `playlists`, first day | 11.5%, 11.7% | 76%, 79% | 99.1%, 99.4% | 5%, 0% |
| `playlists`, second day | 10.8%, 11.0% | 80%, 82% | 99.0%, 99.3% | 0%, 0% |
| `albums`, first day | 5.0%, 5.1% | 71%, 73% | 99.4%, 99.7% | 21%, 4% |
| `albums`, second day | 4.6%, 4.7% | 78%, 81% | 98.6%, 99.4% | 0%, 0% |
| `tidewell` at epsilon 100, first day | 2.2%, 3.3% | 18%, 23% | 99.4%, 98.8% | 65%, 63% |
| The same, second day | 8.0%, 7.7% | 50%, 47% | 97.5%, 97.7% | 41%, 34% |

Each part by itself, on an `albums` day of 60 million events at epsilon 15, with an earlier state of the code:

| Without | Useful share: first day, second | Right rows |
|---|---|---|
| Nothing | 8.08%, 8.18% | 64.8%, 76.9% |
| Leaving out bots' refusals | 8.11%, 8.16% | 63.1%, 76.2% |
| That and the steady fit | 7.85%, 8.00% | 59.3%, 73.4% |

Halving the fit's allowed drift, or fitting keys from 3 standard deviations on and not 7, changed no share by more than 0.2 of a point.

## What failed

- **Spreading what the spans' ratios lacked of the day's evenly over all spans** put a heavy day's night key at 1.7 times its raw count. The ratios are now stretched, and only the rest is spread.
- **Taking each anchor's ratios at once** made a large key jump by twice its count's worst swing. They now glide over the next span, and so does the shape of the counted events.
- **Holding back the whole of the last span** until the next had passed raised the noise at minute 1,023 by a third. A span's noise often cancels that of the total before it. Only what is added for refusals is held back.
- **Expecting the key's latest pace after hours of silence** gave a key of the first shift −99 times its raw count when the second shift began. The expectation's own size was part of the test for overruling it.
- **Fading a span's ratio by its variance** flattened the ratios of every small region, and put its early keys 7% too high. It now fades only where the counted events may be none.
- **Expecting the sparse tiers to hold some events, most of them late,** mended nothing, and made 4% of a heavy day's quarter hours null.
- **Keeping a key's earlier counts by its ordinal** gave rows another key's counts once their day was archived, since an archive renumbers. A model that had not written it found that before it was merged. They are now kept by key, and only with their noise.
- **Sampling the filling events at every third mark** reached all listeners, but its noise hid the repeats of two million.

## Its withdrawal and return

It was taken out once, because it failed `OfflineIT`'s plan test. That has ten keys which everyone plays once, each within one minute, under caps that refuse nothing. The counts are exact to a tenth of a percent, yet the useful share was 96.9%.
Under 10 points the refusals' tallies have 16 times the noise of the counted events, and the estimator made too much of that noise.

| Flaw | Fix | Useful share of that day without `plan`'s smoothing, on twelve draws of the noise |
|---|---|---|
| As withdrawn | | 77% to 95% |
| Three doubts were added that all stand for the same unmeasured refusals. And a burst went unseen, since it was sought in the noisy sum of the tallies. | No key has lost more than its whole group. A period has at least the events that were surely counted. | 92% to 100% |
| Noise was taken for refusals, and put on the latest spans, where it raised keys by a tenth. | Where the activity explains no refusals, tallies within their noise add none. | 96% to 100%, as version 3 gives |
| When the counted events stopped, 2.6 deviations of noise read as "everyone plays on, and all is refused". A key jumped by a third for a minute. | Listeners are taken to have stopped, unless clearly more were refused. | The same |

Its intervals had also been widened on the draws that test them. Fresh draws showed that [A79](bugs/A79.md) was not cured: 12% to 24% of the changes missed. The activity can explain half as many refusals again as there are, so a period now trusts it only as far as
the earlier hours bore it out. On 200 further draws, 2.5% missed.

With 200 listeners its upper ends had reached three times the raw count. The chance variation took counted events to come in runs even where one in 40 is kept, and each span's doubt was taken at 3 deviations. Both are mended.

## Fresh draws

`EstimateErrorsTest`'s own twelve draws are not held out, and a few of its cases fail on any other twelve. To tell wrong intervals from chance, every case was run on 252 fresh draws (10,000 to 10,251), with each check's misses pooled.
Of 4.4 million readings that were shown, 0.44% lay outside their 95% intervals. These are all the checks that failed on some set of twelve.

| Check | Readings shown | Outside the interval | Why twelve draws can fail it |
|---|---|---|---|
| A night key of 15,000 listeners | 72% | 5.6%; on 1,008 further draws, 5.1% ± 0.3 | The key has lost nothing, so its truth lies at the very end of the allowance for bias. The interval is exact there. |
| A sum of 100 small evening keys | All | 4.4% | A day's readings share their noise, so two unlucky days are over a tenth. |
| Another key's change while fans repeat a release | All | 3.6% | The same |
| Evening keys of 90,000 heavy listeners | 5% and 57% | 3.6% and 0.9% | The first is shown only while it is lost in the noise. |
| Keys of 4,000 and 15,000 heavy listeners, and the hit of a tiny region | Under 3% | 0 to 2.5% | With some tens of readings shown, the limit is one miss or none. |
| Two evening keys of 4,000 heavy listeners, and a small region's change | 9 of 63,756 | 7 of those 9 | These are shown only when extreme noise makes the audience look light. Any rule that reads noisy tallies has such a remainder. |
| A sum of 100 small night keys; a sum with 100 unplayed keys | | 1 draw of 252 each | One value is held to a limit of about 3 standard deviations. |
| A large key where everyone repeats a favourite | All but a few | None of 210 | The test asks for 10%, which the manual does not promise. |

That last key is over 10% off in 32% of the draws with the test's sample of 1,000 listeners, and in 12% with a sample of 200,000, where the worst was 35% too high.
So no interval misses more often than it says, and the estimator was left as it is.
Those days had spaced charges. Under exact ones, the cases with repeats were run on 84 fresh draws: 0.21% of the readings missed, and at most 4.6% of any check that showed over 50.

## What is left

- **A small `tidewell` audience's second day is worse,** by 4% of its useful share, and by 7% on seed 1 with 60 million events. Leaving the bots' refusals in changes nothing there. The cause is not known, and 40 million listeners have not been simulated.
- The intervals hold about 99% of the totals, so they are wider than they need be on generated days. The allowance for differences between keys is that of version 3.
- With 15,000 listeners of 400 events, the sparse tiers are lost in their noise, and values are about a quarter too low, within their intervals.
