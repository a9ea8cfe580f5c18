# Privacy review of refused listeners, watermarks and receipts

A model wrote this review. It had written none of the code or the designs. No human expert has checked it.
It is by reading, unless it says that something was run.

**The budget's arithmetic holds.** One listener's event can decide a mark ([N3540](bugs/N3540.md)), and the bound on look-up times no longer follows ([N3541](bugs/N3541.md)).

## Refused listeners

| Question | Answer |
|---|---|
| Is the sensitivity 1 for each kind of key? | Yes. Only `Admission.note` sets the bit. Every other change of a cap state adds to lower bits or masks the hours', and the tallies' 52 fit their 6 bits. A duet's further keys read the same bit again. |
| Do the shares add up? | Yes. `Budget.parts` takes 0.02 from the keys, and gives each kind the scale m/√(0.02 w). `Calibration.scale` finds those scales between the tallies' and the delays'. The sampler reserves for one more key of each kind. |
| Has a twin noise of its own? | Yes. Its index, 64 to 71, is in the bytes from which noise is derived. No other key has an index over 42. |
| Listing's delta | Unchanged. No count reaches a twin's floor. With `lookups = "listed"` a twin tells nothing of its key's noise, so there are no more tries. |
| Rises and prices | A twin has neither: `risesOf` is empty for it, and only index 0 has prices. The stride comes from the day's first caps. A daily rollup's twin has the daily tree. The watch list has no twins. |
| Resends | The draw reads only the id and the key index. A second send finds the bit set. An event that gets `retry` changes nothing. |
| Midnight | The new day has a new bit and a new budget. A refused event that comes again then is step 2's exception, as before. |
| Others' verdicts | A note reads and writes only her account. It needs room for a row, which is a stated exception. |
| Imports, `replay`, upgrades | They use the same ledger and `Budget`. Days planned before `finalize` have the estimator 6, no twins and the old scales. |
| Scopes and embargoes | No request can name a twin. It is read only beside its key, whose scope is checked. |
| The copies' audit | A row is owed for each bit, in the effect's minute. The later audit refuses a bit that was set already, or is cleared. |

Remarks:

1. **Time (N3541).** Each look-up reads twice as many keys, and is charged as before.
2. A ranking now also looks up its rows' twins, with no charge. That a listed key was played is public, but that its twin exists can be one listener's doing. The signal is one key's, under the ranking's deadline, so it is like the row that "Ranking time" leaves open. That section should say so.
3. The design says that the audit accepts a note only if nothing else in its effect changed. `SampleAudit.joined` also accepts a charge without samples on another key index. That charge is audited by itself, so no norm can rise.
4. The counters and backups now keep the name of a key that was only ever refused, with the minute. It has no listener beside it, like any key that one listener played.

## Watermarks

The message holds no event's time, count or verdict. The timer, `Backpressure` and `TopicBacklog` read only clocks, memory and offsets, and `SourceWatch` only those and its own state. `replay` and imports send none. So far step 13 is right.

Its sentence that an event which is "stuck, late or refused moves nothing" is not:

1. **N3540, which was run.** The connector opens its file of lost records at the first late, early or invalid one, and fails if it cannot. The chart's connector never can. So one event ends everybody's counts, and readers get an incident.
2. A hundred early records in a row stop the connector too. In a quiet topic, one device with a wrong clock sends that many. The table's "or stop it" covers this, but the sentence denies it.
3. "Neither waits for verdicts" has exceptions. A connector waits for all verdicts when its group deals out partitions, and before the last watermark of `--until-end`. A Java client does so in `close()`. The others' events wait too, or the producer is ending, so this is within A1's exception. The step should name them.

## Receipts

- A receipt is sealed with AES-GCM, under a key that HKDF derives with a fresh salt and a name of its own. No producer has the secret. Its numbers have one width, so its length tells only the run's name and the number of the node's ledger copies.
- Only ingest tokens get receipts, and no verdict waits for one.
- Whether another node honours a receipt at once tells that its copy was behind a moment ago. That is about as much as a producer learns from its verdicts' times.
- A sound cluster never halts, so there no event shows in a halt.
- After a rollback one can. If a ledger is put back by only the target's batch, the cluster halts in her world alone, and every reader sees that. It takes a rollback of seconds on an idle shard, and is far less than the second budget that it prevents. Step 7 does not mention it, and should.
- The secret is the cluster's key for hashing rows, which never changes. A removed node's disk and an ingest token can thus forge a receipt that halts the cluster. That costs availability, and no privacy.
