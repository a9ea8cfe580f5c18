# L25: a minute is published before any counter has it on disk

**Found by** reading. A model that tested the operator's tools then showed it, with worse effects: see [L29](L29.md).

**What it takes.** A published minute's rows are on the disks of a majority of each ledger, and stay there until two copies of each counter shard have saved it. So no one further
fault loses it. Every counter copy of a shard must restart within the seconds before its checkpoint, and a ledger must also lose the two disks that had the rows, or its majority together with the controller's.

**Fixed in part.** The loss is now that of the unsaved releases alone, where it was the whole day's, and `abandon-day` no longer brings it about when no disk is lost.

**Not done.** Publishing only what is saved would end it. Counters write only published minutes, since a log cannot take back a minute that an abandonment or a rescue drops.
So it needs a second step in the controller, between agreed and shown, which every reader of the progress must tell apart, and it puts a checkpoint into each release's lag. That was not attempted.

**Tests.** Those of L29.
