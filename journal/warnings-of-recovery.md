# The manual's warnings about clocks, orders and recovery

6.0.0's manual had warnings where a safe default should have stood. These are the ones about clocks, orders and recovery, judged for 7.0.0.

| The warning | Verdict |
|---|---|
| Most clocks that run ahead close minutes early. | A bug, [L28](bugs/L28.md), and mended wherever a right clock answers. |
| Without a store, a rollback or a wrong order spends a second budget with no trace. | Bugs. [Receipts](receipts.md) show the rollback, and the budget [names the days on an operator's word](bugs/A65.md). A rollback that no running producer outlives is still open. |
| A machine that resumes from an image of its memory, clock and all, can reuse noise. | A receipt now halts it, but it has its salt and so does not wait for one. A fresh salt in every minute would end that, at [100 times the cost of each value](bugs/N5.md). |
| After a rollback, what was revoked works until the restore. | Reads are refused during the halt. The orders of a recovery are [still open to it](bugs/S40.md). |
| An order over HTTP without a ticket can undo a later one. | It stays. A request that a proxy held back is the same bytes as a new one, so only the caller can date it. The commands always do. Demanding a ticket would break every script that uses `curl`. |
| A backup into a bucket checks earlier days only by their sizes. | It stays. The store checks its own objects, and a restore opens every file and rebuilds a damaged one. Reading every day each night would cost more than the backup. |
| Two backups into one bucket are not kept apart. | It stays, and no lock was tried. Nothing that a restore reads passes unchecked, so the harm is a day that must be backed up again. |
| Clients before 6.0.0 can carry a rehearsal's events to the live nodes. | Open, as [O902](bugs/O902.md). |
| A crash loses two seconds of verdict totals, and a drain a node's share. | No wrong answer: the totals name each such loss, [now without exception](bugs/A57.md). Syncing them before each verdict would add a write to the event's way, for figures that are only used to reconcile. |
| journald can drop lines of the read log. | It stays. That is the log collector's limit, and the manual says how to raise it. |

The manual also disagreed with itself. `abandon-day --help` now says that the newest releases can be lost, and `declare-moved --help` that the harm is a second budget. The wait of `declare-lost` is twice as long in cells.
A day is planned without its catalogue only if no node has it, as the changelog said: the page on the controller was wrong, and the promise had not been weakened.
