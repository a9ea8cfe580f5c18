# R16: copies with `--until-end --where` waited for each other

**Found by** a model that tested the clients and connectors, and had not written them.

**How it showed.** Two copies that skipped every record never ended.

**Cause.** Each waited for the other's commits, and neither makes any until it has seen an event. Offsets that were held back were also forgotten.

**Fix.** Such a copy leaves at the end of its own partitions. Held offsets are committed with the first event.

**Cost.** It may leave before the others have read theirs.

**Tests.** `ConnectorIT.aMemberThatSkipsEveryRecordDoesNotWaitForOthersThatCommitNothing`.
