# N3044: a restore brings in settings above the daily ceiling

**Found by** a model that tested the operator's tools and had not written them.

**Promise** (guides/privacy-officer.md). A ceiling rules out that an operator raises epsilon. "No token can change it. Whoever can write the nodes' `node.json` can."

**Steps.** It takes an operator who means to, and only what the guides have her keep. Create a cluster with `--max-epsilon 2`. Start a copy of the folders that `init` wrote elsewhere, with `genesis.ceiling` taken out of the copy's `node.json`.
On the copy, run `admin begin --first-start`, apply `epsilon = 20`, and back up. On a later day, run `admin restore` of that backup on the live cluster. No file of a live node is touched.

**Expected.** The restore is refused, or no day is planned with those settings.

**Got.** Exit 0. The next day is published at epsilon 20, and `/v1/privacy/budget` gives `"epsilon": 20.0` beside `"ceiling": {"epsilon": 2.0}`. The audit log does get the copy's `apply-config`. It showed 2 of 2 times.

**Control.** `config apply` of the same settings on the live cluster is refused, and the day has epsilon 2.

**Cause.** Only the node that takes `apply-config` over HTTP checks the daily ceiling (`OperatorEndpoints.requireUnderCeiling`). `ControllerBackup.mergedPolicy` does not, and `CeilingGuard.fits` passes every plan if there is no window.
By reading, one added node whose folder lacks the ceiling lets any operator's token pass it too.

**Fix.** A restore refuses a backup whose settings are above the daily ceiling, and `CeilingGuard` holds every plan, live or imported, to it.
The ceiling is still in each node's own configuration, so it binds only while the controller's leader has it there.

**Cost.** A backup from before an owner lowered the ceiling by hand is refused too.

**Test.** `CeilingPlansTest.settingsAboveADailyCeilingGetNoPlanHoweverTheyCameIn`.
