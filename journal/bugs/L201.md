# L201: a controller's leader without the catalogue cost a day its rollups and watch list

**Found by** two models that tested 4.0.0, and had not written it.

**How it showed.** The leader's disk had no room for a new catalogue, or it was still hashing the file after an outage over 23:50. The day then had no counts by artist and no watch, though two nodes of three had the file.

**Cause.** The planner took this node's lack for the cluster's, and planned with an empty catalogue once its patience ran out. The draft of the known keys and prices failed for the same reason.

**Fix.** A leader that lacks the file for 3 s hands over to a member that reports it. With no such member it waits while the file is being read or is on offer somewhere. Only a search that finds no copy, or ten minutes without one arriving, lets the day go without, and `status` warns of that from the moment no member has the file. A lost catalogue no longer costs the known keys and prices. After an outage, the wait for the release of 22:55 begins only with the term's first release, or after two minutes.

**Cost.** After an outage over 23:50, the new day's events wait until the catalogue is hashed and the counters are back.

**Tests.** `DayPlannerTest`, and `TIGHT_DISK_BEFORE_A_PLAN` in the simulation.
