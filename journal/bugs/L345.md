# L345: one missing piece of the newest release blocked the day's restore

**Found by** a model that tested recoveries, and had not written them.

**How it showed.** A replica had the newest plan without one of its pieces, and the release before whole. All minutes gave 503.

**Cause.** Only the newest checkpoint was offered.

**Fix.** That of L210: the earlier ones are offered in turn, and the day is cut back to the first that has the shard.

**Cost.** The command still fails, since it leaves the newest release out.

**Tests.** `ObjectStoreIT.aReplicaThatLacksAPieceOfItsNewestReleaseGivesBackTheOneBefore`.
