# O34: an interrupted `declare-lost` could not be repeated

**Found by** a model that tested the operator's tools and had not written them.

**How it showed.** Once shard 1 had gone on, `--shard 1,5` failed with "Ledger 1 has a leader" and never reached shard 5.

**Cause.** A repeat was recognised only while the survivor was the shard's sole member, which lasts seconds.

**Fix.** An order for a rescued shard that has a leader succeeds, and changes nothing, if the audit log has the same order. Without a leader it is a new order, as after a second loss.

**Cost.** None.

**Test.** `WritingOffTest.declareLostCanBeRepeatedOnceTheShardHasGoneOn`.
