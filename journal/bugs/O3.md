# O3: a restored cluster called every event invalid

**Found by** a model that tested the backups and had not written them.

**How it showed.** A key field had been replaced since `init`. After the restore all seemed well, and every event was `invalid` until midnight.

**Cause.** The first day was planned under the settings of `init`, and the restore compared only its epsilon and delta.

**Fix.** A day that needs a field which the restored settings lack is halted. The next is planned at once, and the route names its fields, so events
get `retry`. A cluster that [waits for its restore](N6.md) plans its first day under the restored settings, and loses nothing.

**Cost.** A cluster that did not wait loses the rest of that day, as it did before.

**Tests.** `ControllerBackupTest.aDayThatNeedsAFieldWhichProducersNoLongerSendEndsAndTheNextIsPlannedAtOnce`.
