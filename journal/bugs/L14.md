# L14: `declare-dead` went on from a damaged log

Found by a model that tested replication and had not written it.

**How it showed.** A group had left out n3, a bit of n1's log flipped under the running node, and n2 died. `declare-dead n2` succeeded, and 600 of 1,500 acknowledged
events were published.

**Cause.** The survivor was chosen by its `intact` mark before its files were read. The recovery then found the damage, cut the log and removed the mark. The next lines made
the rest the group's log, set the mark again, and so deleted the damaged file.

**Fix.** The files are read while the replica still runs. If they are damaged and the replica decides, it writes a snapshot from memory, and reads the later entries one by one.
After the recovery, the order fails unless the mark is still there, and the damaged file stays set aside. `declare-lost` and `declare-controller-lost` save from memory too, but go on regardless, as they say.

**Cost.** The order reads the files twice. A survivor that only stores a damaged log now stops its group until the dead node is back or `declare-lost` is given.

**Tests.** `DamageTest.aSurvivorWhoseLogHasRottedGoesOnFromItsMemory` and `aSurvivorThatOnlyStoresARottenLogDoesNotGoOn`.
