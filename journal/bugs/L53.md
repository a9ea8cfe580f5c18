# L53: `declare-lost` took the wrong survivor while a fuller holder paused

**Found by** a model that followed the runbook and had not written the code.

**How it showed.** The order was refused, and accepted once the fuller node was paused for 2.5 s. 1,286 of 1,500 acknowledged events were published, although all nodes ran again.

**Cause.** Only the copies that answered within 2 s were compared. Twins: a copy that had not started yet counted as empty; logs were compared by length, so a deposed leader's could win; and after a
failed check no copies were compared at all.

**Fix.** The order gives 503 while a holder that is up, or has been silent for under 35 s, does not answer. A node answers from its files if its copy does not run, and logs are compared by term first.

**Cost.** The order waits 35 s after the death of any holder. It used to wait only if most were silent.

**Tests.** `SurvivorCheckTest`, `LogEndTest`.
