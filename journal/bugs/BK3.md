# BK3: `get --first` counted plays from before the release, and failed for rollups

**What happened.** An album had 3,000 plays since its release, and `--first 7d --per 1w` gave 6,300. With `type=save` or `first_plays_since=release` the command failed.

**Cause.** A series starts with a whole period. And the time of release came from a look-up of the compared key's tracks at the latest release, which a rollup does not have.

**Fix.** The first row is read again from the release. The time comes from a key that has the track among its fields.

**Test.** `LabelsWeekIT.anAlbumsFirstHoursLeaveOutItsSinglesEarlierPlays` and `firstPlaysAreComparedDaysAfterTheirWatch`.
