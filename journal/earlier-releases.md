# What 2.0.0 and 3.0.0 added and fixed

The [changelog](../CHANGELOG.md) has what users must do. This is the rest of those releases' notes, as written at the time.

## 3.0.0

### Fixed

**Faults**

- Disks that take over a second to sync elect a leader. Loads that begin together no longer count on the same memory, and a copy of files outlasts a late piece.
- Two running clocks that leap ahead close no minute early, a clock that was reset to the past reaches its peers, and verdict totals go by the cluster's day and name an old disk.
- One cut link no longer stops a shard or the releases, and a leader with a full disk hands over at once.
- Rot in an outbox file is found, and no longer copied to other nodes. Published rows leave the disks after a withheld release, and beside a hung disk.
- A move that is called off no longer deletes the only copies of published days, and the retention no longer deletes a counter's last checkpoint.
- One copied folder beside a dead node is a halt that `status` names and `declare-moved` ends, and an unreachable newcomer beside a dead node stops nothing. Both left the controller without a leader.
- A crash or a power cut in mid-move no longer leaves a shard or the controller without a leader when the node that leaves or joins has the longest log.
- Nodes that stall again and again no longer keep electing leaders. Their groups wait longer, so a real failover can take 11 s until up to 84 s after the last stall.
- An election during a move, followed by a partition, no longer gives a shard or the controller two leaders, one of which lost acknowledged events. Let moves end before you upgrade.
- A restart no longer trusts a checkpoint or a log's entries whose sync had failed. One wrong read no longer cuts the rest off a day's log, and a passing read error no longer replaces a sound `witness`.
- A counter's move ends only on up-to-date reports, and keeps a shard that was given up and has come back. A day's new counter shards avoid silent nodes.
- A restarted replica no longer waits for an entry that only a dead leader held. A shard goes on if a node whose disk fails writes restarts beside another.
- A counter no longer overwrites a log that it could not read at its start, and takes it back once it can. Until then it may keep it as `DAY.aside`.
- A node whose keys have spilled to scratch files no longer serves wrong counts, or lists a key late, after its disk has failed a write.
- Look-ups of an id with very many catalogue records no longer run a node out of memory. Two days may together have over 64 key fields, which needs the 3.0.0 client.
- After `give-up`, backups succeed again without the lost counter shards, and later drains no longer wait for them. `give-up-days` accepts such a loss too.
- `abandon-day` is no longer refused because the controller has just changed its leader.
- A group of one no longer elects itself behind its restart gate after a stall, which could leave it gated. A controller's leader that cannot begin no longer floods its log.
- In a group of five, a voter with an old disk can no longer vote twice in one term.
- A hung disk, a node that cannot be dialled, a stuck newcomer or a slow restore no longer stops a shard, or keeps it from leaving out a dead member.
- An unreadable sector, or a flipped bit in a log's header, is mended like other damage to a replica. A file that fails to read is kept while the group has too few other copies.
- An archive that lies under another counter shard's name is replaced.
- A snapshot that does not fit on the disk waits for room, and no longer restarts its replica. A newcomer without room for a counter's file is passed over at once, and `status` names its disk.
- A node whose folder was installed again finds the cluster even if its first peers are gone, and the first node of a cluster that grew from one rejoins it.
- Old copies of two `data` folders, or of one beside a node that was declared dead, no longer lose acknowledged events unnoticed. Nor does a damaged last entry of a log.
- Archiving no longer fails with "Already closed" when a counter copy moves away.
- A split's new shard starts although one of its nodes cannot be reached and another missed the order.
- After a rollback of the controller, nodes give back the days of shards that had moved to them. They used to delete them.
- A catalogue or a file of known keys that is deleted under a running node is written again.
- A move that a newcomer does not finish is called off. A counter shard that has lost a closed day spreads to new nodes. A node with a nearly full disk still counts in its zone.
- The next day's caps and known keys wait until 23:50 UTC for the release of 22:55, where they waited 10 s. After an outage that ends past midnight, ingest no longer waits for the releases to catch up.
- A node that missed a `declare-lost` no longer acknowledges events from its old copy, or from a child that this had split off. Nor do written-off nodes that still run take the survivor back. A drain deletes neither a day that a lost controller's survivor lacks, nor one that is being restored.
- A ledger's or the controller's files that are deleted or rot under a running node are found and replaced. A node that restarts no longer waits for one whose disk has just begun to fail writes, or that cannot be dialled. One that is cut off from a single node asks it through a third after 14 s, where their shards could stop until the link was mended.
- On busy nodes, the load that a shard without a leader waits for no longer gives way to other work. Too many large reads of old minutes no longer make those of the newest fail. A shard whose leader changed during a move can later move back.

**Privacy and tokens**

- Nodes that are cut off and declared lost no longer acknowledge events, and a node that is cut off stops honouring a revoked token.
- Noise is no longer reused when old data starts beside an unused folder, a new witness or a leader that was paused, or when nodes that were moved one at a time start from their old folders.
- A ledger shard without a majority erases its listeners too, and loses no event by it. Its copies then copy a snapshot to go on.
- A halted cluster erases listeners on time, and an expired day's rows leave the ledgers' snapshots.
- One wrong clock no longer decides whether a token has expired, nor what `Hushcount-Clock` says. While a node cannot tell the time, as for a moment after its start, tokens with an expiry and `/v1/releases/latest` get 503: try again.
- After a split, the node that only stores the new shard erases its listeners.
- `declare-dead` and `declare-controller-lost` are in the audit log, and a flood of changes is refused before it pushes those of the last two days out of the log or its backup.
- `status` names a node whose copy of the controller does not work, and `status --wait` waits for it. `add-node` and `replace` print the new node's ports.
- Another authority in `admin/ca.pem` no longer spoils new certificates or reaches a node's `tls/ca.pem`.
- A node drafts one set of known keys at a time, in the reads' share of the heap, so large reads on the controller's leader may get 429 meanwhile.
- A cluster whose disks were emptied, or that was created again without a backup, no longer calls its budget complete.
- A rollback that the cluster cannot see no longer publishes other counts under the same noise, on days that 3.0.0 plans. Reads take more processor time for each minute of the day in which a ledger changed its leader.

**Backups and the operator's orders**

- Commands pass over a paused node. `send --kafka` waits out a 401 or 403 from a proxy in front of the schema registry. A wrong `--url`, `--time-format`, `--test-clock` or `--refused` exits with 2.
- `abandon-day` after a power cut keeps the day's saved releases. A second one on the same day no longer stops the next day, and drains go on during an abandoned day.
- `declare-dead` no longer goes on from a damaged log, and starts shards that a power cut caught in mid-split. The ledgers that follow `abandon-day` start without a dead node.
- Commands take a proxy's 502 and 504 for an outage. Options that contradict each other or are out of range exit with 2, as documented, where many exited with 1.
- `declare-controller-lost` refuses an emptied node, and the other nodes keep their copies while the survivor lacks a day.
- The new alert `ClusterDown` fires while no node has reached the controller; load `deploy/alerts.yml` again. A node without a controller names a peer of another release.
- `add-node` and `replace` finish their work when repeated, and `replace` refuses the old node's id. `up` resumes without drained nodes, whatever became of their ports or of the first token.
- `renew-certificates` works after the certificates have expired. A renewed one that was unreadable at first is used later, the metric follows the one in use, and keys may be in OpenSSL's older forms.
- A node that was slow to start no longer undoes `declare-moved` or `abandon-day`.
- An `add-node` of several hosts that failed half way adds none twice when it is repeated after another order.
- `declare-lost` keeps the other copies until its survivor has passed its check, and takes another survivor if it fails or dies. It waits for any holder that does not answer, until that has been silent for 35 s. A try from before the order can no longer count an event whose resend was refused.
- `declare-dead` names `declare-lost` where one of two members is dead.
- `declare-lost` can be repeated after some of its shards have gone on. `status --wait` no longer takes a copy that has moved away for one that is still starting.
- After a restore from a total loss, `latest` gives 503 until the next release. It used to say that nothing was published.
- A restore takes the end of a day that a lost controller's survivor missed, and undoes no newer `config apply`. It halts a day that was planned with other key fields, and spares the next.
- After a total loss, minutes that were lost give 404 and not other counts. A restore goes by the restored retention, keeps a token whose name is taken, and frees no lost node's id.
- Two backups at once, or a damaged copy of the catalogue, no longer spoil a backup. A restore rebuilds a damaged file, and goes on beside a silent node. An upload's time grows with its size.
- A restore that fails or is interrupted leaves readable a day of which the backup has more. The erased days after a restored one give 503 until they are restored or given up; they used to be called abandoned.
- After a total loss, `abandon-day` takes the last day on which the lost cluster ran, so a restore that ends after midnight no longer costs the new day.
- A restored end of a day reaches every copy before `status --wait` succeeds.

**Producers and Kafka**

- A producer that cannot reach a leader, directly or through its door, sends through another replica. `export --follow` ends when its reader leaves, or if its range lies before the cluster.
- A stray quote, rows that end with a separator, and CR line ends no longer hold up a CSV pipe. A producer goes on with a cluster that was made anew, and the Java client's `close()` waits for what callbacks send.
- `send --kafka` commits a group's first offsets at once, so a gap shows even if it was killed while `--where` skipped every record. Records that it has skipped are no gap once Kafka deletes them. Those deleted from a partition that was added meanwhile, or from a topic that was made again, are one.
- `export --kafka` waits out an outage of Kafka, and marks every minute on every partition, also after a total loss. It fails if any partition comes back without a release that Kafka had acknowledged, and commits no rows whose abort Kafka has lost. Markers have the header `hushcount-partitions`. A stuck shard no longer stops a slow pipe or topic.
- `export --follow --every` goes on after a day is lost.
- `export --kafka` cuts the details of a row that is too large for Kafka, where it stopped. A JSON member that is not read may have a name of any length.
- Avro and Protobuf are read only along the wanted paths. A registry's outage, a schema that cannot be read, a byte-order mark or a topic that is made again costs no sound record.
- One running `send`, and one command line, works before, during and after a change of the cluster's fields, and no offset is committed without a verdict. The Java client never demands a dropped field.
- Verdict totals name the loss of a folder that was put back or installed again, of a run that could save nothing, and of a deleted day. A failed sync counts no answer twice.
- Above 1,000 points a late surge loses no more to the filter than a steady day. Two of a listener's keys are confused 65,536 times less often.
- Events are no longer `early` just after all clocks have leapt together.

**Reads and the dashboard**

- `replay` crosses gaps of any length.
- When more large reads come than the cluster can answer, some are answered, and the rest soon get a 503 that says so. All could fail after 20 s.
- Streams are not cut for lack of memory, and break on a node that is cut off or drained. `export --from --to` and `get --day` of published minutes need no controller.
- Risers across midnight rank every listed key, and a series has the estimates of each day that has them.
- `search` finds Greek and Turkish text in any case. `Hushcount-Counts` says `listeners` only if that holds on every day that is read.
- Changes, risers, movers and series reach across a day on which a rollup was added or dropped, and an `artist` rollup leaves earlier look-ups by artist as they were.
- A record of a key file or a catalogue whose cells spell column names, such as `Track` and `Album`, is no longer taken for a header.
- The tracks of "No artist" can be listed, with `without=artist`. A download from a silent node ends with a message.
- The dashboard shows no number under another day, tab, token or catalogue than its own, and takes every click. Its look-up no longer reads a title or a country's name as another key. A partial or saturated day before is flagged.
- The dashboard compares nothing on a rollup's first day, where it set an artist against another row's track. Its look-up finds a listed region in any case, also beyond the 1,000 largest rows.
- `get --catalogue` fails on a record that lacks a field of the key, also one that the stored catalogue has. A blank artist could add a whole region to a sum.
- An artist has the same counts wherever a series or a period begins. An `artist` rollup's risers reach back before it began, and its keys can be grouped by album. `get --catalogue` reads an answer's duets and renamed fields back. Slow readers of rankings no longer end a node.
- With an `artist` rollup, a look-up in which an artist shares tracks with another key, such as her album, is read by tracks and sums each once. Ask for the artist alone to get the rollup's row. An artist's album can be grouped by album.
- The estimate of a large key no longer jumps while nobody plays it. A change over many hours allows for when the key was played.
- An estimate's interval allows for a hit that listeners repeat, repeats that were refused on other keys, a key of a single hour, a sum's own timing, and a region that plays more than the rest. Movers have a last column, `saturated`, which says why their figures are null.

**Limits**

- A heap of 640 MiB takes 250,000 groups, and keeps room for other tokens' downloads and streams. Tops of very long keys no longer take minutes.
- A node answers events within 8 s whatever it waits for, with 503 and no results if it could not read them. A counter's log whose last block is unreadable is replaced.
- Near the memory limit, a second copy loads in place of a first whose node is dead. A request that ran out of time counts against its lane until its events are let go.
- Connections without a token, or one token's slow requests, no longer keep others out.
- Very long keys, played or known, no longer end nodes. A cluster that they keep in a crash loop comes out of it.
- A catalogue that is damaged under a running node is never read or backed up. A catalogue neither fills other nodes' disks nor keeps its space after deletion, and a drain waits until it is safe elsewhere.
- No look-up within the limits ends or freezes a node, and those over a year are answered. A heap of 640 MiB takes 250,000 keys in movers and series too.
- Many long series at once, one key in many groups, a Parquet download of long details, or planning a day of many rollups no longer freezes or ends a node.

## 2.0.0

### New

- `caps.prefer_known_keys` keeps some of each listener's points for yesterday's largest keys and for new releases.
- `estimate` has an interval, a `refused_percent` and a `saturated` flag, and so have changes and sums. It follows a listener of any activity.
- Yesterday's keys, its tracks in its regions, and new releases are listed sooner.
- `admin catalogue store` keeps titles, artists, albums and labels in the cluster. Rows, commands and the dashboard show them, and filter and group by them.
  In a look-up, a key may be in several groups.
- `plan` says what cluster a load needs, and `replay` takes `--catalogue`.
- Commands and the dashboard say what a count counts, and there are recipes for unique listeners and skip rates.
- Reads take plain dates, and series take `per=7d`, `1w` and `1mo`. `POST /v1/series` reads many keys through time, and
  `POST /v1/movers` ranks them by their movement between two periods. `export --every 1d` writes daily totals.
- The dashboard shows estimates with their intervals, in the hourly bars too. It names a release by its minute's start, as the commands do.
- With large caps, a listener of 3,000 events takes about 5 KB in place of 35. A ledger's table no longer stops at 10 GB.
- Two copies of a ledger decide and the third only stores, which saves a third of the
  ledgers' memory. A restarted node votes before it has loaded its state. A new cluster has one ledger shard a node, not two.
- One node's full memory no longer stops ingest, and repairs leave a node room to grow. `status` has the
  node state `full`, and `/readyz` has `warnings`.
- From 64 nodes on, a cluster forms cells and its traffic takes two hops, so that a server of 1,000 talks to about 100 machines.
  Upgrade the Java client for producers to do the same. `cluster.cell_size` overrules the choice.
- Ledgers push their rows to the counters, so a shard without a leader is no longer swamped with questions. A release is withheld unless
  the rows that were counted add up to those that the ledgers made.
- A key takes 26 bytes of a counter's memory in place of 33.
- A cluster that grows gets more counter shards from the next day on, and a new small one has 48 in place of 128. A program that
  downloads backup files itself must take each day's number from `counter_shards_by_day`.
- A dead node no longer keeps others from restarting: its groups leave it out until it is back. A node that gets
  SIGTERM meanwhile can take 10 s to stop. After a power cut that a node does not survive, `admin declare-dead` goes on without loss.
- A leader with a slow disk or processor hands its shard over after a second.
- A stuck shard no longer stops the others. Over HTTP its events get `retry` at once after 4 s. The Java client and `send` keep only
  its events in memory, and the client's `stuckAfter` hands them back.
- `--ids-from-content` sends events that have no id. `--where` skips records (the totals gain `skipped`), `--fallback` names a field's second choice, and `--field` reaches into arrays.
- `send --kafka` reads Avro, Protobuf and JSON with a schema registry, and serves metrics.
- Tokens can expire. `node --bind` listens on another address than the advertised one, and HTTP can use your own certificate.
- The Java client runs on Java 17, and installs into Maven as `hushcount:hushcount-client:2.0.0`. The release archive runs on a JRE.
- Backups hold the settings, tokens, audit log and spent budget, and `admin restore` merges them back. `/v1/privacy/budget` counts
  lost days, and says `"complete": false` if their settings are not known.
- `deploy/alerts.yml` has the alert rules for Prometheus. The role `monitor` reads `/metrics` and nothing else; operator tokens still work there.
- `status` and the alert `CapsDoNotFit` say when the caps refuse most events.
- `/metrics` answers on a node that has not reached the controller, and `status` says what that node finds. Both name a wrong clock.
- `status` and the metric `hushcount_build_info` show each node's version. A node refuses a newer folder untouched, and names
  a peer or producer whose release it cannot work with.
- `admin verdicts` and `/v1/verdicts` (`losses`) say when a crash, a lost disk or a former node has left the totals incomplete.
- The generator has the shapes `albums`, `playlists` and `tidewell`.

### Fixed

- The time of a top, of risers or of a download no longer shows when a listed key was last played. Each takes at least 10 ms.
- In `replay`, one listener no longer changes others' counts, which makes a day with few events in every minute slower. An empty input is accepted.
- `plan` follows each rollup's own keys. It could forecast that nothing is capped where most events were.
- A second header in a CSV file is used, and `get --catalogue` reads the CSV that `get` writes.
- A refused record that is large or not UTF-8 keeps its bytes, in `record_base64`.
- Kafka's OAUTHBEARER login works.
- A node whose forwarding of HTTP events has failed answers 503 once and recovers. It used to answer 500 until it was restarted.
- A node no longer acknowledges events for a day that it knows to be abandoned.
- `admin abandon-day` answers 503 for up to 20 s after a restart while the last release is unsaved. It could lose all of that day's releases.
- Only `admin declare-controller-lost` makes a node skip the controller's restart gate, once for each order. A one-node
  cluster with a pending `add-node` used to skip it too.
- A counter copy that saved counts under a wrong secret is rebuilt from the others after a restart.
- A node that was killed just as it stood for election catches up after its restart. It could stay `starting` until the leader changed.
- Moving counter shards off a node frees their memory, and one ledger shard's slow disk no longer holds up the others' rows.
- The nodes of `up` divide the machine's memory between them. Each used to count on all of it.
