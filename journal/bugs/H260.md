# H260: no machine could join once the first ones were replaced

**Found by** a model that tested 4.0.0, and had not written it.

**How it showed.** A new machine, and a member with an emptied disk, waited for ever. A drained first machine could take its old id.

**Cause.** They asked only the nodes that the secret named when it was written, and never read the file again.

**Fix.** `drain` and `replace` write the staying members into the file, with the same key, and say to hand it out. A waiting node follows the file, and listens for the roster that the controller offers to silent members, so a member refills even with an old file.
A removed node begins from the last roster that it knew. One that was removed while it was down asks the members that only the secret names.

**Cost.** A machine at a new address still needs a file that names one live member. Its log says so.

**Tests.** `JoinIT.aFleetOutlivesAllItsFirstMachines` and `theSecretNamesTheMachinesThatReplaceTheFirst`.
