# H57: a restart beside a cut link could leave a shard without a leader

**Found by** the simulation's ordeals, at seed 18, after an unrelated change had shifted every schedule.

**How it showed.** The link between n1 and n2 was cut. n2 left n1 out of a ledger's voters and restarted, and n3 began to take n1 back. The ledger had no leader until the link was mended.

**Cause.** That change needed n2's acknowledgement, and n2's gate needed n1's answer, rightly: n1 and n2 might have finished the change and gone on without n3. The gate could ask only directly.
A restart of both ends, or of all three nodes, stopped their groups in the same way.

**Fix.** A gate that still waits 14 s after its start also asks the silent members through those that answer (`Detour`). The gate's rule is the same. The relay keeps nothing, so its answer is taken
after the question was sent, as a direct one is.

**Not taken.** Beginning no change while a voter is silent would only narrow the moment, since the voter can stop just after the roll call.

**Cost.** Such a group waits those 14 s. While a gate waits longer, each survey makes one more call for each pair of a silent and an answering member.

**Tests.** `CutLinkTest` on Ratis, also with an old disk at one end; both fail without the fix. `OrdealsTest` is unchanged. It was not brought about on a cluster of processes.
