# R13: an artist rollup ended past look-ups by artist

**Found by** a model that followed other testers' leads and had not written the code.

**How it showed.** Once tomorrow's plan had the rollup `["artist"]`, `GET /v1/counts?artist=Ada&region=US` gave 400 for past minutes.

**Cause.** Whether `artist` meant the catalogue's column was decided by the fields of all retained days.

**Fix.** It is decided by the day that is read, and for a series by its first.

**Test.** `ChangedKeysTest.anArtistRollupLeavesEarlierDaysToTheCatalogue`.
