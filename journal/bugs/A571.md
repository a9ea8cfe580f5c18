# A571: an album's watch added in that of another edition of its track

**Found by** a model that tested the fix of [A235](A235.md).

**How it showed.** Friday's album had 100 listeners and Saturday's deluxe edition 700. Both read 800. In 4.0.0 both read 700.

**Cause.** The named album's records only came first, so on a day without their watch another record's stood in. Groups ignored a watch's time. And a day had one watch of a track, so one from the night before hid the day's own.

**Fix.** A watch belongs to the records with its time, in the day's catalogue or the present one. If both the time and the details have been corrected, it goes to the records that the day did not have. A look-up's group gets the watches that its name would, and a ranking's those with its records' times.

**Cost.** Of a track's watches that begin on one date, a read by track or artist still takes the earliest, since they may share listeners.

**Tests.** `WatchesIT`. Its `aPeriodHasEachDaysWatchOfATrack` had asserted the wrong sum for an album.
