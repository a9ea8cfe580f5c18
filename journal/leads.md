# Leads that nobody has followed

From models that tested or fixed 3.0.0. None is shown to be a bug, unless it says so.

## Core
- A storing copy now loads whenever a member is left out, and a silent newcomer is given up after 1.9 s. Neither was seen to worsen overload ([H18](bugs/H18.md)).
- Witnesses' adoption while the controller grows; leases through cells' heads.
- A power cut just after a split, while both followers lack the child's first state. A resumed node's stale report may end a counter's move early.
- By reading, a running Raft replica does not notice that one segment or snapshot file is deleted or rots, until it needs the file or restarts.
- `PeerTrust` takes certificates that are not valid yet, and has had no independent review.
- The simulation's `TWO_COPIES_LOST` once named a survivor that `declare-lost` refused. The scenario is unchanged.

## Backups and the operator's tools
- `restore` may put a day's only copy on a node that is leaving. `backup` calls a damaged day of 2.0.0 up to date. Two damaged files in one day.
- An interrupted `add-node` of several hosts, followed by another order. One new node once took 80 s to join.
- Not run: orders under load, the systemd unit, and the release archive.

## Clients and reads
- A change of fields beside a stuck shard or during a rebalance; connectors with different `--where` in the default group; a registry's passing 401.
- `artist=…&since=7d` gives 400 across the day on which an `artist` rollup began, and the message blames the catalogue.
- The rows of a top, and a page of a download, are not reserved by their true size.
- Reading hushcount's own CSV back with duets, or with a field named `count`; a key field named `release` in a stream.

## Fixes that no tester has tried to break
L2, L3, L5, L10 to L14, L17, L18, L21 to L24, L27, L30 to L33, L35, L37 to L41, N1 to N3, N7 to N9, S3, S6, S7, S11 to S13, A3, A8, A9, A11 to A13, A18 to A20, H3 to H16, H24, H25, H27, H28,
section O but for O9 and O11, section R but for R1 and R12 to R14, and section D. The same holds for the later repairs to A4, A5 and L16.
