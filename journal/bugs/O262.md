# O262: a lack of file descriptors was taken for lost days

**Found by** a model that tested 4.0.0, and had not written it.

**How it showed.** No node could open a file for 30 s. Afterwards `status` advised `give-up-days`, while every day read as before.

**Cause.** Scrubbing took any `IOException` for damage, and looked at that file again only in its next round.

**Fix.** Only a missing file, or bytes that were read and are wrong or unreadable, count as damage. An archive that does not open is reported as that, with the system's reason. It is tried again every second, and replaced from a peer if that can be done.
Telling passing errors by the system's words was rejected: the list would never be whole.

**Cost.** `give-up-days` does not cover a file that is there and never opens on any node. A restore replaces it.

**Tests.** `CrowdedNodeIT.aLackOfFileDescriptorsIsNoDamage`.
