# A review of the privacy proof and its code

This is a model's review of another model's mechanism. The aim was to break [the proof](../docs/internals/privacy.md). The
mathematics held. What broke was around it: one assumption, the tallies' handling of resent events, and look-up time with
cold files. Current figures are in [privacy-audit.md](../docs/internals/privacy-audit.md).

## What held

I derived steps 1 to 8 again by hand. I then checked the code's output with a throw-away numpy program that shares no code
with it, and builds the 2,048 × 2,048 matrix from its definition.

| Claim | Check | Worst case found |
|---|---|---|
| Keys, rollups, tallies and the sampler's reserve fit 90% of delta | 3,000 random settings: epsilon 0.01 to 20, delta 1e-13 to 0.1, up to a million points | 89.998% |
| Listing fits 9% of delta at the integer thresholds | The same settings | 8.9995% |
| A spaced charge covers the norm, in any order of minutes | 8,000 random walks, forwards and backwards | Norm² / charge = 1, to rounding |
| The inverse covariance's entries are at most 4/σ² | The dense matrix | 1.88 |

- **The reserve.** I suspected its headroom of 1.5, since the sampler's cost is not linear in the scale. No setting broke it.
- **Spaced repeats.** The discount needs the new minute to be no earlier than the key's latest, and otherwise the full
  price is charged. Inputs that react to releases do no harm, since the charges bound the norm on every run.
- **Tallies.** They count capped events, but a listener's 32 hold whatever is sent.
- **`lookups = "listed"`.** Changes, risers and estimates all leave out minutes from before a key was listed.
- **Answers.** Order, ties, paging, search and rankings read key bytes and published values only. Errors name no key.
  Status, metrics, verdicts and backups need the operator's role.

## Findings

| | Finding | What was done |
|---|---|---|
| 1 | With cold files, a look-up's duration told a played key from an unplayed one almost every time. | Closed for closed days, narrowed for the open one. See below. |
| 2 | A capped event's tally was dropped, with a final verdict, when other listeners had filled the room for future rows. So one listener could change what others add. | The event is now sent again, as a counted one is. |
| 3 | A capped event was tallied each time it was sent. Sending a file twice inflated estimates, and others' tallies depended on lost answers. | The ledger remembers up to 32 such ids a listener. `LedgerTest` covers 2 and 3. |
| 4 | A1 said that a verdict depends only on its own listener. That is false at four shared limits. | The proof now lists them. At a full table or disk, one listener does decide which others get in. That stays open. |
| 5 | Duplicates are refused across midnight. Dropping only one day's events would let their copies count the next day. | The claim now drops those too. |
| 6 | Hash collisions were not in the proof, and the open day now knows keys by 103 bits of hash. | Assumption A6. |
| 7 | Step 5 showed one direction. Reusing its bound for the other would cost a factor of e^ε on listing's delta. | It now bounds a bad run in world 0 as well. No number changed. |
| 8 | `replay` takes its range of days from the events, so one listener can add a day of files. | Stated as a limit. Writing only days with a listed key would close it, but a small file would then give no output. |
| 9 | Intervals of rows picked by listing cover a little under 95%. | Measured and stated. |

## Look-up time

My first benchmark timed random played and unplayed keys over HTTP: warm, cold, overloaded and under ingest. It found
nothing. It was the wrong attack. An analyst asks about one key, knows when it might have been played, and can prepare the
cache. So I timed one large shard with no deadline, as a missed deadline would expose it. Cold reads took 17 to 20 ms here,
so they do miss it.

The table gives the chance that the played key is the slower. 0.5 tells nothing, and the margin is about 0.07.

| Version | Asked again later | A key just played | A neighbour was asked for first |
|---|---|---|---|
| As found: the stand-in is hash mod the number of keys | 0.28 | 0.03 (0.04 against 6.1 ms) | 0.05 (0.04 against 4.1 ms) |
| A stand-in fixed for each run, also for keys newer than the run | 0.51 | 0.00 | 0.11 |
| A closed day, with keys in the order of their hashes | Not run | 0.51 | 0.50 |
| The open day, reading no saved key | Not run | 0.50 | 0.43 |

I expected the second row to fix new keys. It did not: the slow read was the stand-in key's own bytes. Once counters knew
keys by a second hash, that read could go. The last row flatters the open day, whose runs are still in the order of first
play. They were about the size of the disk's read-ahead.

Renumbering cost nothing that I could measure, in one pair of runs with 4 million keys on a shared machine. The archive was
177 MiB before and after, and took 3.6 and 3.4 s. Looking up 100,000 keys took 0.58 and 0.52 s in the open day, and 0.35 and
0.38 s in the archive. A warm look-up of one key went from about 10 to about 15 µs, in separate runs.

I considered these and built none of them:

| Option | Why not |
|---|---|
| Double the deadline after a miss | It still shows the miss, which is all that a cold read needs, and makes slow answers up to twice as slow. |
| Raise the deadline for everyone after a miss | It bounds how many misses an analyst sees, but one pause would slow every look-up on the node for a while. |
| Read a stand-in as well as the real key | A played key is then the slower when cold. Adding a second stand-in for unplayed keys brings the neighbour attack back. |
| Keep the open day's runs in hash order | It is the real fix, but counting relies on ordinals that only grow. |

## The audit's design

A bound on epsilon that assumes nothing is weak at a delta of 1e-9. With 36,000 trials it gave 0.55 against a claim of 2, and
0.51 with 30% less noise. So the audit also runs at a delta of 0.05, where the same bound reaches 1.82 and every planted
bug passes 2. At the defaults it adds two sharper figures. One bounds the Gaussian shift from the same trials. The other
computes it exactly from two runs under one secret, and is the only one that sees 121 points in place of 120.

Many trials share one day, each with its own keys, since noise is independent across keys. That makes a trial cost well
under a millisecond. The audit drives the counter's state machine directly, because the whole counter refuses to start under
another secret, and fresh noise could not be planted in it.

## Not checked

I did not check the quantile function's error (A4) again. I read the controller's witness, rollback and restore rules, on
which A5 rests, and found nothing, but ran no attack on them. The time at which a release appears was not measured.

## A second review, for release 2.0.0

A model that wrote none of it read the proof's new parts against the code: self-set caps, pacing and the bounded ledger state. It ran no
test and no cluster, only a short calculation of the accountant that shares no code with it. No human has checked this.
**It found no way to pass a day's epsilon under the stated assumptions**, and four statements that claimed too much.

### What held

| Claim | Why |
|---|---|
| The activity has norm 4 | Demand only rises, and saturates. It is stored after refused events too, so no level is reached twice. An event that gets `retry` changes nothing. |
| The shares add up | The keys get 1 − q − a, the tallies q and the activity a, and q is at most 0.5. The calculation gave the proof's multiplier of 2.854, its reserve, and its totals for 7, 30 and 90 days. |
| Choosing caps reads nothing exact | `CapPlanner` gets the levels through `LookUp`, which adds the noise at the counter. Of a node's memory it reads the configured share alone. `ListenerBytes` is a formula, and the number of listeners in it is the noisy one. |
| A stray event does not move `replay`'s caps | Its clusters start at midnight, and a skipped day keeps the caps, as one under eight standard deviations does. |
| Pacing cannot raise the norm | It only turns a fit into a refusal. Its 27 bits lie between the points spent and the tally count, and a refused event changes neither the points nor any key's plays. Hourly caps use the same bits, but `Caps` refuses the two together. |
| A verdict reads one listener | Pacing reads the cap word, the minute and the id's hash. A filter is sized from its owner's record. Shared tables compare the owner's whole number, and a slot refuses to outgrow those 24 bits. Expiry compares minutes, not places. |
| Filters only overstate | The first absent play is the one entered, older filters are still read, and a time cell gives its span's last minute. A later minute never lowers a spaced charge. A false fourth play goes on in the exact table from the overstated number. |
| An expired id is harmless | The list still counts its play, and the filter keeps it, so counting it again is charged as a repeat. |
| Rollups are apart | Each has its own table, cap word and tallies. A rollup's list holds ids too, but never one that the main key's has let expire. |
| Snapshots and splits keep the charges | A cap word is noted for a running dump before it changes, on a refusal too, and so are filter lines and table entries. A halved slot copies every filter and renumbers the owners. A loaded ledger sets its expiry before it judges. |

### Findings

| | Finding | What was done |
|---|---|---|
| 1 | Under self-set caps a resend is not idempotent. A refused event that comes again adds to the demand, so it can change that listener's later verdicts and activity. Resends follow lost answers, and so load, to which the target adds. This is the kind of dependence that the first review's finding 3 removed from the tallies. | Closed: demand now comes [from remembered events alone](self-set-caps.md#resends), and A1 is as it was. |
| 2 | Step 8 put the reported total within 0.1% of a bound for any choice of caps. That is the spread among caps that stay the same all month: 11.810 to 11.816. Caps that react need the least noise together with the largest sampler's error, which gives 11.90, and 22.61 for 90 days in place of 22.35. | `Guarantee` now reports the bound. |
| 3 | The caps also depend on whether the activity can be read within 10 s, which depends on load. Analysts see the caps, so a delay can show in published values, not only in time. | Stated in step 8. Each day's own guarantee holds for any caps. |
| 4 | "A capped event is sampled at most once" fails once its id has expired and it comes with a new time. The tiers' capacities bound the norm all the same. | Reworded. |

I did not check the reading of format 1 into the new tables, or the copy that only stores. Only their tests cover those.

## A third review: known keys, preferred keys and the judge's passes

A model that wrote none of it read these against the proof. It ran the estimator's unit tests and short simulations, and no cluster. No human
has checked this. **It found no way to pass a day's epsilon under the stated assumptions**, one wrong answer, and two gaps in the text.

### What held

| Claim | Why |
|---|---|
| What self-set caps refuse stays refused | For one minute of an event's own time, demand, points spent, plays and a key's latest minute only rise, also through the move from a list to a filter. The chance of being kept falls with each. The short cut for first plays asks for a chance of 1 at midnight, the strictest minute, under the rule for keys that are not preferred, which is the stricter. `FirstPlayTest` now has such a day. |
| The charge covers an event that was judged at an earlier minute | A later minute parts from the key's latest no deeper. If the latest is not before the event's own minute, it was judged at the full price. |
| The total over days | Its multiplier has no reserve and its sampler's error the most points, so each bounds every choice of caps. Preferred keys' extra tallies are in that error. |
| Every known key is tested | All of a shard's keys have an entry and a bar by the minute of a test, also on a copy that got the file late or restarted. The bar is the threshold less the noise, with no floor. A copy without the file cannot close that minute. |
| The set is public | It is made from rows that the counters have noised, and from the catalogue. A listed row's text is the set's. Rows are sorted by key bytes, so the order of listing does not show. |
| `replay` with known keys | Its choice of days differs from that of running every day only if a day without events is shown. So only unplayed keys matter for its ten standard deviations. |
| Preferred keys | Both kinds share one account, and their tallies share one listener's capacity. Rollups and `lookups = "listed"` are refused beside them. |
| Caps and estimates are post-processing | The halfway value is published like the anchor's, and is hidden before a key's listing under `lookups = "listed"`. The cache of anchor minutes holds exact counts, which leave it only with their noise. |
| A verdict reads one listener | A run's other events have listeners that are new to the block, and records do not move while it is judged. Two owners with the same 8 bits of tag and the same word lie in different lines, since a table has more lines than owners' high bits can count. Marks in a list give false matches only, and each is checked in full. |
| Sums of rows stay among servers | They are in nodes' reports, and in no status, metric or log line. A withheld release's reason names no figure. |
| The number of counter shards | It follows from the number of nodes. Noise is derived from the secret, the day and the key. |

### Findings

| | Finding | What was done |
|---|---|---|
| 1 | At the defaults, noise alone marked all estimates of a small, light audience as `saturated` in 264 of 100,000 readings, and in 10 under fixed caps. The activity needed 3 standard deviations, and the tallies 4. | Both need 5, and none of the same 100,000 readings is flagged. The cost is below. |
| 2 | A1 held only for resends that change nothing. Under fixed caps, and after midnight, a refused event may count when it comes again, and whether it does depends on load. Step 2 called that a delay, but the event may also be in the sample of refusals. | It is now among A1's exceptions. The caps' bound is untouched. Closing it would take remembering every refused id. |
| 3 | The table of who is trusted left out holders of monitor tokens, and the connector's metrics, which need no token. Both show exact counts. | Added. |
| 4 | A test's limit on an evening key's upper end had gone from 2 to 3 times its raw count, though the largest is 1.89. A morning key's was 20, where the largest is 6.4. | They are 2 and 7. |
| 5 | A key that is played only in the first three hours has an estimate of up to 4.3 times its raw count at the day's end, where listeners ask for many times their points. Its interval holds the raw count. | Open. Two halves cannot place it more finely. |

These are the percentages of a large key's readings from 03:00 on, before and after finding 1's change. They come from `SimulatedDay`, with 2,016 events a
listener, every third minute and one draw of the noise. Where a flag is lost, the wide upper end nearly always takes over.

| Listeners | 1,000 | 2,000 | 4,000 | 8,000 | 15,000 |
|---|---|---|---|---|---|
| Self-set caps: flagged | 34, 0 | 77, 51 | 91, 84 | 98, 96 | 99, 99 |
| Unflagged, and the interval too low | 0, 0 | 0, 0 | 3, 3 | 1, 2 | 0, 0 |
| Fixed caps: flagged | 0, 0 | 6, 0 | 63, 32 | 65, 52 | 82, 80 |
| Unflagged, and the interval too low | 0, 0 | 0, 0 | 0, 1 | 1, 4 | 1, 1 |

Look-up time was not measured again with known keys. One that nobody played has an entry, so it is sought under its own ordinal, at the same one seek a run.
I read the rules for shrunk groups and `declare-dead` only as far as to see that a release still needs a majority of witnesses.

## A fourth review: delays, scopes, estimator 4 and the new ledger

A model that wrote none of this code read it, and ran clusters of one node on a test clock. Nothing here was run under faults or on several nodes.

### What held

| Claim | How it was checked |
|---|---|
| One listener adds at most ⌈log₄(1 + points)⌉ events to the delay sample, and at most 5 to tier 5. The shares add up to 1. | Read, for fixed and self-set caps. Only the main key's counted events are sampled for delays, so rollups and refusals add none. |
| Days before estimator 4 keep their scales and the order of their rows | Read |
| An outage across midnight is marked in series, sums, groups, movers, risers and downloads | Run without estimates, with `lookups = "listed"` at 2,000 points, and with preferred keys allowed |
| `unconfirmed` is the same in downloads, look-ups and series, and tops leave out exactly those rows | Run at epsilon 2: 1,963 rows, of which 506 were unconfirmed. None of them was an unplayed key. |
| Estimator 4 gives the same figures in downloads, look-ups and series, and after the day is archived | Run under both kinds of `lookups`, after finding 1 was fixed |
| No listing names what lies outside a scope or under the embargo | Run: 243 requests for each of 5 tokens, with four rollups |
| A label's token gets the same answer for a rival's, an embargoed and a made-up name | Run for look-ups, series, groups and movers |
| The ceiling refuses settings, and reaches an added node's `node.json` | Run |
| Short fingerprints and coarse minutes never undercharge, and the new ledger keeps its rules 1 to 4 | Read. Of its files, only checkpoints and encryption were read. |

### Findings

| | Finding | What was done |
|---|---|---|
| 1 | A draft of estimator 4 cached counts by a key's ordinal, which an archive changes. After midnight a download's estimates came from other keys' exact counts: 168 cells of 120 rows differed from the look-up's. | Fixed before it was merged. The cache goes by the key. |
| 2 | A token for a region got 404 for an embargoed album, and 200 for a made-up one. | Fixed |
| 3 | A token for one track got other tracks' ids in its refusals. | Fixed |
| 4 | The bound on timed look-ups assumed that more than 100 keys tell no more. The random wait stops growing there and the signal does not, so by calculation 1,000 keys give a guess that is right 99% of the time. | Open, as N10 |
| 5 | Risers over several days, and the tracks that stand in for a new rollup, were looked up without counting against a token's limit. | Both count now. |
| 6 | A scope on a field of the main key hides the token's own titles. A hidden rollup row tells that an artist has a record elsewhere. A guessed name reads an embargoed rollup row. | Stated in the manual's page on access |
| 7 | The new ledger forces no checkpoint when a day ends, so the day's last effects are never audited. No copy checks the rows of reserved keys. | Open, and no node uses that ledger yet |
| 8 | In the new ledger a seal passes events that wait for an id's look-up. So one listener's resend can move others' events into the next minute, which A1 excludes. | Open. Before nodes use it, the seal must wait, or A1 must name this. |
| 9 | A connector's bookmark that a wrong clock had dated ahead was never replaced. | Fixed ([G3](bugs/G3.md)) |
