# O8: a silent node stopped `restore` and `backup`

**Found by** a model that tested the backups and had not written them.

**How it showed.** With one node of three paused, `restore` through a healthy one failed after 123 s, and a `backup` hung behind it.

**Cause.** A file was offered to its holders in order, with ten minutes for each, under a lock that exports shared.

**Fix.** The holders are asked first, and tried as they answer. The time allowed follows the file's size, and exports have a lock of their own.

**Cost.** One more round trip for each file.

**Tests.** `BackupsTest.aRestoreOffersNothingToAHolderThatIsSilent`.

**A paused first node** made any command wait two minutes and fail. Now, after 2 s without an answer, the command asks that node's `/healthz`. If that is silent
for 5 s and another node's is not, a request that may be repeated goes on to the next. With the first of three nodes paused, `status` and `top` took 8 s.
`PausedNodeTest` shows it.
