# O489: `recover` ignored a lost table of prices

**Found by** a model that tested backups and recovery, and had not written them.

**How it showed.** Every copy of a closed day's table was damaged. `recover` offered nothing and exited 0, although the store had the day.

**Cause.** `Triage` looked at lost tables only for a waiting drain.

**Fix.** They count as lost releases, so `recover` offers the restore, and then `give-up-days`. That order marks the day once every node has looked for the table. The mark goes when a copy turns up, as for counter shards.

**Cost.** A day's record gains `pricesGivenUp`, from level 5 on. Backups leave it out.

**Tests.** `PriceCopiesTest`.
