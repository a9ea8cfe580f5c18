# T5: the systemd unit had never run

**Found by** a model that read the tests and the journal. The other half, a test of giving up a load, is in [S8](S8.md).

**Checked,** with the release archive and three nodes as plain processes:

| What | Seen |
|---|---|
| `systemd-analyze verify` of systemd 252, with the archive's path in place of `/opt/hushcount` | No complaint |
| Paths that a node opens for writing, makes, renames or deletes, by `strace` from its start to its stop | Its own folder, `/tmp/hsperfdata_*`, `/proc/self/coredump_filter`, `/dev/null` and `/dev/tty`. The unit allows all that it needs of those. |
| SIGTERM, in a whole cluster and with both peers gone | Exit code 143, which the unit takes for success, after 0.8 and 0.5 s |
| The longest stop, by the code | 5 s, far below systemd's 90. `replication.md` said 8.4 s, and now says 5. |

**Still open.** The unit has not run under systemd, so its sandbox and `LimitNICE` are untried. The test machine was not booted with it, and `systemctl` refuses to work there.
