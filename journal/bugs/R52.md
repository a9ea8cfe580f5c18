# R52: `export --follow --every 1d` ended after a total loss

**Found by** a model that tested the connectors and had not written them.

**How it showed.** The cluster lost its disks at 16:00, was restored, and the day was abandoned. The export exited with 1, on a 404 for 15:59. One with `--every 1h` went on.

**Cause.** An unfinished span's last release is fetched only once the next minute turns out to have none. By then the whole day may be lost.

**Fix.** The export asks whether that release still exists. If not, it says so and goes on, and writes the same files as a new export would.

**Cost.** One request for each abandoned day.

**Test.** `SpanEndsTest.aDayThatIsLostWhileItsLastReleaseWaitsGivesNone`.
