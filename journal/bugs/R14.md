# R14: ranges of published minutes needed the controller

**Found by** two models that tested reads and other testers' leads, and had not written the code.

**How it showed.** With two nodes of three down, `export --from --to` and `get --day --sum` of a published day failed with 503.

**Cause.** Both asked for the latest release first.

**Fix.** They ask for it only if the range's last minute cannot be read.

**Test.** `ReadsWithoutControllerIT`.
