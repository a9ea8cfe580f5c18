# T6: the pages contradicted each other

**Found by** a model that listed the manual's promises, and had not written them.

**Cause.** A limit was written on the page of its feature, and the unconditional promise stayed on the others.

| | The contradiction | State |
|---|---|---|
| X1 | Resending is "always safe", but a counted event could be told `late` or count again | The system is fixed: ids are kept all day under any caps. The pages say to resend unchanged, and that after the day's ids are erased the answer is a `late` that says so. |
| X2 | Only large caps forget an id | One rule for all caps: until the day's end plus the lateness |
| X3 | Three ways to reuse noise, or four | The fourth is fixed ([N6](N6.md)). The proof names the rollbacks that cannot be seen, as `faults.md` does. |
| X4 | `declare-dead` "loses nothing" | Copied folders are now seen. The manual names the exception that is left, a whole disk from a snapshot. |
| X5 | An abandoned day's releases are readable, or give 404 | Readable up to its last release, on every page |
| X6 | Full memory costs seconds, or 100 s | The weaker is true, and `faults.md` says so. The stall is in the README's known issues. |
| X7 | One fault costs seconds, and the README hid failed runs | The README reports them. `faults.md` says that its table assumes spare capacity. |
| X8 | `retry` within 8 s, or a target | The system is fixed ([H21](H21.md)). The checker still only prints a miss, since a starved machine can cause one. |
| X9 | A filter refuses 1% or 3% | 1% under the n² rule, and 6% with spaced repeats |
| X10 | Caps refuse a third, or half | The README gives a heavy load's first, second and later days. |
| X11 | An unplayed key is listed "rarely" | About one day in ten, wherever a rate is given |
| X12 | What a cut-off node lets a revoked token do | The system is fixed: anything for a minute at most, and then `/metrics` and `/v1/status`. |
| X13 | The audit log has "every change" | The system is fixed: it has the offline orders too. It keeps the last 10,000. |
| X14 | An upgrade works at any time of day | It does, with memory to spare, which `upgrading.md` says. |
| X15 | Only `ca.key` opens a backup | A restore always needs it. A node's folder opens backups of 1.0.0, which no later release can change. |

**The archive's links** to the journal, which it lacks, become plain text in `bin/release`. `UpIT` tests that.
