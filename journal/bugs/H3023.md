# H3023: an export waits two minutes for a node that froze during a download

**Found by** a model that tested the clients and connectors, and had not written them.

**Promise.** A command turns to other nodes if its own "is down, is silent for 7 s or has a bad certificate" (`reference/commands.md`).

**Steps.**

1. Start three nodes with epsilon 1e7, `points = 4` and `per_key = 1`. List 30,000 keys of 500 bytes, so that a download outlasts the sockets' buffers. Publish six minutes.
2. Run `export --from FIRST --to LAST --out releases --url N1`, once with `--follow` and once without.
3. Each time, pause n1 with SIGSTOP as soon as a hidden draft in the folder has some bytes.

**Expected and got.** The export goes on at n2, which answers, after about 7 s. Nothing happens for 120 s. With `--follow` it then goes on, and ends after 135 s. Without, it exits with 1, "the answer broke off: nothing came for 120 s", and has written no file. Nothing is wrong or lost. By the code, `export --kafka` holds its transaction open for as long, and a machine that loses its power or network does the same as a pause.

**How often.** 2 of 2 runs, each with both commands. **Control.** Paused between two downloads, both end with all six files after 11 s.

**Cause.** `PauseWatch` probes a node only until the answer's headers come. After that there is only `StallGuard`, with `Api.ANSWER_TIMEOUT`. `Api.brokeOff` does not pass over the node, and only `ReleaseWalk.follow` asks again.

**Idea for the fix.** Probe during a silent body too, as the Python client does. Pass over a node whose answer broke off, and begin a file's download again at another.

Open.
