# How a counter copy comes back

## The problem

Copies have no leader and no log of their own. One can find itself with an empty, old or damaged disk, behind what the
ledgers still keep, ahead of a ledger that lost rows, or with a digest that was not published. Handling each case by
itself would give many paths that hardly ever run.

## Two remedies

Every fault orders one of two things. *Reload* saves what is published, forgets the rest, and goes on from the newest file
that passes an audit. *Fetch* takes a peer's newest file and then reloads. Start-up is a reload. A damaged log is just not
loaded, so the copy starts further back, the ledgers answer "trimmed", and that orders a fetch. A remedy that fails is not
retried as such: the fault shows again and orders another, after a growing pause. Closed days are repaired apart from this,
one archive at a time.

A copy reports no trouble during its first fetch. The controller holds the ledgers' rows back for copies without trouble,
so the rows that follow the fetched checkpoint are still there when it arrives.

Files written under another plan are never overwritten. The copy stops and says so, since going on would put a second noise
on counts that may have been published.

## The digest vouches for the file

A digest stored in a file is only a claim, and checksums only show that the file is what some node wrote. A minute's
content is a sum of secret per-key weights, so it can be computed again from the stored runs. Every restart, every file
from a peer, every new archive and every backup is audited that way. So a fault in merging cannot replace a log with a wrong
archive. Restarting with 14 million keys, audit included, took 1.8 to 2.5 s on several cores, and 5.9 to 10.8 s on one core that
was shared with other programs (`bench/run counter`, files in the page cache).

Scrubbing checks only checksums and the closing digest, and rests 100 times as long as it works.

## One pull for each cursor

Copies at the same cursor share one pull. When the set of copies that want a cursor changes, its pull is cancelled and made
again, so a copy that has caught up joins the others at once. Leaving open pulls alone would have kept 128 copies that
start one by one in separate requests.

## Hedging

A small read asks a second copy after 20 ms, or [3 ms if it is tiny](look-up-latency.md). Large reads first did so after a second, which doubles the work just when a
cold release is slow to build. They now wait for as long as the node answers an empty read, up to 8 s, so a paused node
costs about a second and a busy one nothing extra.

## Bugs found

| Bug | Found by |
|---|---|
| A copy that came back with an old log, and then took today's from a peer, called itself complete while its yesterday was stale. A move could have dropped a sound copy for it. | A recovery test that failed in one run of three |
| After a ledger diverged, the copy stayed in trouble until the last minute that it had wrongly closed was published. | A recovery test |
| Fetching from a paused peer waited 60 s for each shard. Peers are now asked first, all at once. | Reading the copier's time-outs |
| A failure to archive, as on a full disk, also stopped the deletion of expired days that would have made room. | Reading a test's log |

## Known limits

- A published minute is on the counters' disks a few seconds after its release, and until then only in the ledgers. If
  every copy of a shard restarts in that time and a ledger is lost for good as well, the shard's last minutes are lost.
- A fetch copies the whole log, also when the copy lacks only its end.
- A closed day that every holder has lost keeps the shard's copies incomplete, which stops its moves, until it is restored
  from a backup or expires. `hushcount_counter_missing_days` shows it.
