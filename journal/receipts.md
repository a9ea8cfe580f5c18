# Receipts: producers as witnesses

**The problem.** Images of most disks, put back, are the same bytes as a power cut ([L16](bugs/L16.md)). Without a store the cluster lost acknowledged events and published minutes again, and said nothing.
With one, the open minute was still lost unseen ([L219](bugs/L219.md)). Producers are not put back, so they can hold the proof.

**The design.** A receipt has the run, the view's version, the newest release, and the position of each ledger copy on the node that gave it. A client trades it every second, and gets a newer one only once the old one is honoured or void.

- A position is an epoch, which has 32 random bits, and a sequence. Positions rise, and skip only where an epoch opens. So a position is lost if it lies in a gap that some copy has applied (`AppliedPositions`), or beyond a leader that a majority has just confirmed. Neither can happen in a sound history.
- The controller decides (`ReceiptHalts`). A receipt of another run is void, which covers restores, abandoned days and rehearsals. So is a shard's part from before its last write-off. So is a receipt from before yesterday, whose loss should not cost today.
- The first release under a new salt waits until all ledgers have been led for 3 s (`ReceiptWait`).
- A sequence tells how many batches others have sent. So a receipt is encrypted under a key that producers lack, with a fresh salt and numbers of one width.

| Option | Verdict |
|---|---|
| The log's index | New entries pass it within moments of the restart, and terms come again after a rollback. |
| The time of the entry | A wrong clock could halt a sound cluster, and a test clock stands still. |
| A receipt in each answer to a batch | It would cover the last second too. But it needs a new format on the event's way, through doors as well, and an idle producer would never show it. |
| One receipt from the controller | Its size and the controller's work would grow with the cluster. |

None of these four was built. Their verdicts come from reasoning.

**What the simulation showed.** Every producer there now holds receipts, so each scenario checks that none halts a sound cluster. With images put back, no minute was published twice. But for the moment until the first receipt came,
nodes gave an older release as the latest, and counted events that were then lost with the rest of the open minute. The checks allow those two, in that moment only.

**What is left.**

- A producer that has ended takes its receipts along. Over HTTP a producer shows one only with its next events, and only if it sends the header, as the Python client does. Its token must be older than the images ([L3501](bugs/L3501.md)).
- A rollback by less than a second, or to before the run began.
- A receipt that comes after the 3 s halts the cluster, but minutes may have been published again by then.
- Receipts are given only after `finalize`.

**Cost.** One small call a second from each client to each node that it has sent to. The first release after a restart of most nodes can be 3 s later. A rollback that used to pass now costs the rest of the day.

**Tests.** `ReceiptsTest` in the simulation, `ReceiptsIT`, `AppliedPositionsTest`, `ProducerReceiptTest` and `ControllerLeaderTest`.
