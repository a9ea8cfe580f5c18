# Failover after a leader is paused

Acknowledgements must resume within 3 s of losing a node. The fault checker found that 8 of 72 pauses took 3.2 to 6.3 s,
and none of 22 kills. To repeat it, run `bench/run faults --nodes 4 --faults PAUSE,PAUSE,...` with
`HUSHCOUNT_JAVA_OPTS=-Dhushcount.log.raft=INFO`.

## First guess: the wait for the silent voter

We suspected split votes, but the logs of 30 pauses showed only one, against 10 rejected pre-votes. Either way, with one
peer saying no, Ratis waited 700 ms until the call to the paused one failed, and then a new election timeout of 700 to
933 ms. A killed node refuses the connection at once.

| Option | Verdict |
|---|---|
| Shorten the vote's timeout | Not tried. It could stop elections over a slow link or disk. |
| Give up on the silent peer once the other has said no | Not tried. It needs state shared between the calls. |
| Lengthen the vote's timeout beyond Ratis's round | Chosen. A round that ends with a call still open counts as timed out, not as rejected, and Ratis starts the next at once. A failed round then costs 700 to 933 ms, as after a kill. |

The logs showed the quicker retries, but the target was missed as often as before.

## The main cause: a resumed leader froze for 5 s

Each of the five remaining misses overlapped a `Failed to step down` in the log of the node that had been paused *before*.
On waking, an old leader steps down. Ratis holds the server's lock and waits up to 5 s for the appender threads to end. An
appender that had just read a `NOT_LEADER` reply called `LogAppender.onFollowerTerm`, which takes that lock. So the replica
answered nothing for 5 s, and if the next pause took its group's new leader, there was no majority. It then handled the
paused leader's queued messages, believed in that leader, and refused one more pre-vote. A killed leader never steps down.

The appender now calls `LeaderState.onFollowerTerm`, which only queues the event. Ratis runs it under the lock, and drops
it if the leader has stopped. If the term changes in between, the call throws and the appender ends, as it would anyway.

## Measurements

Two runs each, on a shared 32-core machine. The last row had the lightest load, so the count of freezes is the firmer evidence.

| | Load average | Pauses | Median | Worst | Over 3 s | Freezes | New leaders per pause |
|---|---|---|---|---|---|---|---|
| Before (the checker's earlier runs) | 40 to 120 | 72 | 1.6 s | 6.3 s | 8 | not counted | not counted |
| Longer vote timeout | 70 to 170 | 36 | 1.5 s | 4.0 s | 5 | 10 | 5.9 |
| That, and no lock in the appender | 30 to 90 | 72 | 1.4 s | 2.6 s | 0 | 0 | 5.0 |

New leaders include the first elections and hand-backs. Neither change alters when a follower starts an election or who
gets a vote. One more run of the middle row ended without figures after three pauses, when its paused node shut down
cleanly just as the shell that had started the run exited.

The second change was not measured alone. No unit test forces the race; the checker's pauses are what shows it. Noticing
the silence can take 1.9 s, so two failed rounds in a row could still miss the target.
