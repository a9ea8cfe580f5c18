# Refused listeners by key

## The problem

An estimate scales a key by its region's refusals, since the tallies have no keys. So 1,000 fans' 15,000 plays read 5,821 to 7,820 ([A14](bugs/A14.md)). A skip rate ([A911](bugs/A911.md)),
an artist whose listeners stay with her ([A84](bugs/A84.md)) and a track of the minutes in which a crowd had no points ([A573](bugs/A573.md)) missed for the same reason.
One bot cannot be shown. A thousand fans are a crowd, and a crowd may be measured.

## The design

Days of the estimator's version 7 have it, if they have estimates. Each key with estimates has a reserved *twin*: the same bytes, with 64 added to the key index.

**In the ledger.** Each of a listener's accounts, the main key's and each rollup's, has one more bit: the top one of its cap state, which was unused.

1. An event is *refused* by a kind of key if that kind has a key for it and does not count it. A minutely rollup thus also refuses what the main key refuses.
2. A hash of its id *draws* one refused event in s = max(8, 2 · `per_key`). The stride s is fixed for the day.
3. A drawn event whose account's bit is clear *notes* the listener. It sets the bit, and adds 1 to its key's twin, and 1 to a reserved key of its group.

A note is an effect of its own, right after the event's other effect, if it has one. So the effects' layout and the stored formats are unchanged, and so is the way of an event that counts everywhere.

**In the counters** a twin is a reserved key like a tally: it has noise, can be looked up, and is never listed. A daily rollup's twin has the daily tree.

**In a read,** every key's twin is looked up with it. `RefusedCrowd` then takes the upper end from an estimate if all of this holds:

1. The notes are over 5 standard deviations of their noise. A false alarm takes a whole sum's upper end, and a sum may have 100,000 keys.
2. The notes, less 2.5 standard deviations of noise and draw, times s, are more refusals than the estimate has added back, with a quarter of its reach above. For a total it is enough that they are over three times the group's notes for as many counted events.
3. The interval has no room for the rest, if each such listener lost 100 events. Past a million events they are taken at face value, since the tallies show a crowd of that size.

A sum carries its keys' notes, their noise and what is usual for them, and is tested in the same way as a whole ([A3542](bugs/A3542.md)). A change is tested by its own notes, and also loses its upper end with the total at its end: fans who were noted in the morning are not noted again in the evening.
The estimate becomes `unbounded`, which every sum, ratio and movement already carries on, in HTTP, the commands, reports and SQL.

## The step in the proof

It is part of [step 3](../docs/internals/privacy-proof.md#3-tallies-and-the-whole-days-sensitivity). In full:

**Sensitivity.** A twin gains 1 only when a bit goes from clear to set, and nothing clears a bit within a day. So the target adds at most one event to all twins of one kind of key.
A tree's columns have norm 1, so her norm there is at most 1. With the kind's share w and r = 0.02, the twins have the scale m/√(0.95 rw). The same holds for the groups' keys, with m/√(0.05 rw). So her squared shift is at most rw/m².
The keys' share falls from 1 − q − a − d to 1 − q − r − a − d. The shares w add up to 1, so the whole sum stays at most 1/m². A kind without estimates leaves its rw unspent.

**Other listeners (A1).** A note reads the event, the day's plan and the listener's own account. No charge, pacing or sample reads the bit, so it changes no verdict of hers either.
If the shard has no room for the row, the event gets `retry` and nothing changes, as for a sampled refusal. That is one of A1's stated exceptions.

**Resends.** The draw depends on the id, the key index and s alone. An event that was drawn and refused has set the bit, or found it set, so it adds nothing when it comes again.
A note leaves its id behind. So a resend is not offered to rollups that stand alone, which only refuses more, and is not sampled for the tallies, which had passed it over or taken it the first time.
Under fixed caps or after midnight, a refused event may count when it comes again, and its note stays. That is step 2's exception.

**Rises and prices.** A twin has one tree all day, no price, and one stride, so steps 10 and 11 do not touch it.

**Listing (step 5)** never tests a twin. With `lookups = "listed"`, a twin's noise is independent of its key's, and a reader sees it only through the estimate of a key that is shown.

**The sampler (step 6)** reserves for two more keys of each kind. A3 counts twins among the keys.

**What readers see** is a function of published values, so step 4 covers it.

**The copies' audit.** A note's samples have bit 14 set, and then their low 8 bits name the key indexes. Every replica demands exactly one twin's row and one group's for each of those bits, in the effect's minute.
The later audit accepts such samples only if those accounts' bits were clear and nothing else in the effect changed. It leaves the rows' fields unchecked, since no choice of them raises a norm.

**Time.** A look-up now reads two keys for each one that was asked for. A listener moves at most one twin of each kind, so the [limits on look-ups](../docs/internals/privacy-audit.md#limits-on-look-ups) charge that many keys more.
They did not at first, which a review found ([N3541](bugs/N3541.md)).

## Options

| Option | Why not |
|---|---|
| A listener's first four refused keys, unsampled, at 3% | It needs a set of keys in each account, and has twice the norm. It also gives no measure of events, so every hit would have "hundreds of refused listeners". |
| The event that fills a key's cap, paid from points | No new state. But fans who stop at the cap look like those who go on, it says nothing of refusals for want of points, and a listener can fill over 20 keys. |
| The first sample of the tallies' first tier | No new state or effect. But its stride is an eighth of the points: 30 on a first day, and over 1,000 on a heavy one. Daily rollups have no tallies. |
| An upper end from the notes | A listener is noted once, so they bound refusals only from below. |
| Only where the notes prove the interval wrong | Built first. By arithmetic it misses 1,000 fans of 50 plays on a track with 55,000 others. On five shapes, notes times s were 9 to 20% of the room above the count at the median, and 56% at most, which left room for rule 3. |
| No notes by group | Built first, and what the first review read. Where a region loses much, the estimate's own refusals explained any crowd's notes. Ordinary notes stand for only 15 to 43% of the refusals, and 99% of large keys have under 1.31 times the usual. |
| Rule 3 without its limit of a million | Built second. It withheld most readings of a hit that everybody repeats, whose interval held. |

## Costs

**Noise.** Every count has 1.0% more. These are second days of the accuracy benchmark's seed 2, with a million listeners, a tenth of its usual size. Each is one run.

| Shape | Useful share before | After | Right share before | After |
|---|---|---|---|---|
| `playlists` | 6.36% | 6.31% | 73.4% | 73.3% |
| `albums` | 4.15% | 4.12% | 80.0% | 80.1% |
| `fans` | 5.97% | 5.93% | 72.8% | 72.7% |

The heavy shapes and DP-SQLP's benchmark were not run, for lack of time.

**False alarms.** On `fans`, `casual` and `hits`, with 60 million events at epsilon 200, the share of listed totals without an upper end rose by at most 6 in a million, and that of large keys' by 36 in a million.
Coverage moved by 0.02 points at most. That was before the notes by group, and was not measured again.

**Speed was not measured.** The ledger writes at most one more effect and two more rows for each listener and kind of key, and an event that counts everywhere pays one test of a mask. A read looks up a second key for each row, at up to four minutes.
So a look-up's deadline is 3 to 6 µs longer for each key, and a chart or download asks the counters once more for each page. A node keeps 90 bytes more for each row of a chart.

The notes first added 16 bytes to each packed figure, and the largest documented read then got 413 on the least heap (`LargeReadIT`). Figures now share their noise's parameters through a small table, and take 4 bytes less than before the notes. Only the table's first entry is reserved.
