# O3322: the client takes its own holding of a batch for a stuck shard

**Found by** a model that had not written the code.

**Promise.** With `stuckAfter`, `RETRY` goes to "the events of a shard that has given no verdict for this long", and a stuck shard is one "that has lost its majority" (`reference/java-client.md`). No least value is named, and the changelog does not warn.

**How it showed.** Three healthy nodes answer in about 30 ms. One Java client with `stuckAfter` of 120 ms sends 2,000 events a second. 81% of them got `RETRY`, in 2 of 2 runs. With 200 ms none did. With a `deadline` of 100 ms, 4% did, against 0.2% for 6.0.0's client. Beyond 13 nodes or in cells the hold is 320 ms, so by the code values such as 250 ms would fail there. Nothing that was acknowledged is lost.

**Control.** 6.0.0's client, against the same nodes, gave `RETRY` to none. So this came with the departures of 7.0.0.

**Cause.** `ShardLane.shedIfStuck` runs the `StallWatch` whenever events wait, also while `Gathering` holds them for the next departure and the shard has been asked nothing. It then sheds all that is 50 ms old. `Gathering` knows neither `stuckAfter` nor `deadline`.

**Idea for the fix.** Start the watch at a lane's first try since its last verdict. Hold no batch for longer than a part, such as a third, of the smaller of the two limits.

**Script.** `O3322-healthy-shard-passes-for-stuck.py`, 40 s on quiet cores.

**Fix.** A client whose `deadline` or `stuckAfter` is under three gaps holds nothing for a departure. It sends more requests for that.

**Test.** `DispatcherTest.aBusyClientsOwnHoldingUsesUpNoShortLimit` failed before.
