# O487: before `upgrade finalize`, `recover` abandoned first and cost the next day

**Found by** a model that tested recoveries, and had not written them.

**How it showed.** At 23:30 and level 4, tomorrow was planned from rolled-back settings, and then abandoned too.

**Cause.** Level 4 has one kind of trouble for all spoiled days, and no restore was offered for it.

**Fix.** That of [L483](L483.md).

**Cost.** A restore is also offered after a failed audit, where it changes nothing.

**Test.** `WaysOutTest.noHaltEndsBeforeTheSettingsAndTheCatalogueAreBack`.
