# The command line and local clusters

Figures are from a 32-core machine that other builds kept at a load of 60 to 110, so times are high and rough.

## A node is restarted by `java`, not by the launcher

`cluster.json` promises a command that starts a node again as that process. The launcher would do, since it ends in
`exec`, but it rebuilds when a source has changed: a restart in the middle of a fault test would bring up other code
than its peers run. So the command is the JVM itself, and both ways read their flags from `bin/node.options`.

`bin/build` unlinks the old jars before Maven runs. A JVM loads classes lazily from the jars that it has open, so writing
over them in place could break a running node. Maven writes the stamp that marks a build as current, so after `bin/test`
the launcher does not build again, and tests can call the real launcher from inside Maven. The check takes about 25 ms.

## Ready is not the same as able to lose a node

`up` first wrote `cluster.json` as soon as every `/readyz` gave 200. A `status` just after a resume showed all three
nodes still `starting`, with ledgers waiting behind the restart gate. A replica there needs both of its peers, so a
program that killed a node at once would have stalled ingest. `up` now also waits until the controller calls every node
`up`. That wait is cut off after 15 s, because a cluster that needs `declare-lost` never gets there and must still be
reachable.

`up` stops whichever process holds a node's lock, not only its own children, so a node that was restarted by its
`command` does not outlive it. It trusts the pid in the lock file only while the lock is held.

## Resuming ignores options, and says so

A resumed `up` may be given another `--port`, `--nodes` or `--config`. Refusing would break scripts that run the same
line after `admin add-node` or `admin config apply`. Obeying would let a restart change the budget. It prints what it
ignores. The exception is `--test-clock` on a real cluster, which is refused.

## Start-up time

| `get` against one node | CPU seconds | Seconds |
|---|---|---|
| C1 only, serial collector, reflecting on the named command only | 1.65 to 1.95 | 1.5 to 1.7 |
| With JDK 25's ahead-of-time cache | 1.2 to 1.3 | 1.1 |
| No cache; no TLS set-up for `http://`, and the HTTP client closed before the exit | 1.3 to 1.5 | 1.0 to 1.1 |
| That, with the ahead-of-time cache | 0.9 to 1.0; 6.5 to train it | 0.65 to 0.7 |
| That, with a dynamic class-data archive (chosen) | 0.9 to 1.0; 2.5 on the run that writes it | 0.65 to 0.75 |

The guess was that an archive would halve the time. Alone it saved under a third, and was at first dropped. A log of class
initialization then showed 0.2 s of setting up TLS that plain HTTP never uses, and a gap after the last class: the JVM
waits at its exit for threads in native code, as the HTTP client's selector is. The two caches then tied. The archive
needs one flag, and the JVM itself keeps it in step with the jars. It lies beside them, so a read-only install goes
without. In `bench/run interfaces`, at a load of 130, `get` fell from 1.8 s to 1.2 s; `send` of one event has no archive
and still takes 2.0 s. picocli's classes are too old for either cache. Collectors for nodes were not compared here.

## The demo runs on a test clock

On the real clock the first release comes up to a minute after the start, and a chart gains one point a minute. A key is
listed from about 2,000 events at epsilon 2, and 4 million events of the realistic shape listed just two keys. The demo
therefore plays 2 million listeners who keep to the charts, about 38,000 events a simulated minute, and moves the clock
once a minute's events have their verdicts. A slow machine gets a slower clock and never a backlog. The first shape tried
(median rank 150) listed nothing until the fourth release, so the head was made heavier (median rank 60).

## `send`

- A batch is sent when it is full or just before a read that would block, on the reading thread. So `tail -F` needs no
  timer and no lock.
- Verdicts are accounted in input order through a chain of futures. A source that commits offsets can wait on that chain.
- Late, early and capped events are the system at work and exit with 0. Invalid ones mean a wrong file or mapping, and
  exit with 3.
- 4 million events (772 MB of NDJSON) went into three local nodes in 7.8 s, at 10 CPU-seconds in `send`. Sent again with a
  node killed after 4 s, all came back as duplicates in 7.1 s.
- Totals cannot show that a key was misread. `--dry-run` prints events as they were understood, and running it on 155
  re-saved forms of three small files led to one silent misread: with `, ` between CSV columns the header was trimmed and
  the values were not, which showed only if the time was not the first column.

## The launcher forces a UTF-8 locale

The JVM decodes its arguments by the locale. A mangled key is still a valid look-up, and its answer is plausible noise,
so nobody would notice. The end-to-end tests run the launcher under `LC_ALL=C` and look up a key that is not ASCII.
