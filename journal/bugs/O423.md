# O423: `recover` fails once after a move of the store and a total loss

**Open.**

**Found by** a model that tested the build as an operator.

**How it showed.** Without `--backup`, it exited with 1 and advised settings that name the former, stale store.

**Cause.** The restored settings switch the store, and `CheckpointRestore.restore` then refuses the former one's days.

**Way out.** Ignore the advice and run `recover` again, which restored everything.

**Test.** None yet.
