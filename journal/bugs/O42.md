# O42: `declare-dead` blamed damaged or copied folders in a group of two

**Found by** a model that tested the core, after growth from one node to two.

**How it showed.** One of the two died. `declare-dead` failed, rightly, but said that too few copies were neither damaged nor copied. For ledger shards it named no way on.

**Cause.** The command gave one of the two possible reasons as a fact.

**Fix.** It says that a majority must be left, so both of two, and that damaged and copied ones do not count. It names `declare-lost` for ledger shards.

**Seen** on two processes, before and after, where it was the controller that had no leader.

**Test.** `DeclareDeadTest`.
