# O406: the new `admin config apply` failed beside nodes of 4.0.0

**Found by** a model that tested a rolling upgrade, and had not written the code.

**How it showed.** Any settings file was refused while a node of 4.0.0 took the order or led.

**Cause.** The command named its own estimator, which the fix of [A233](A233.md) had raised. Only a new leader lowered it.

**Fix.** The command asks for the cluster's level, and names that level's rules.

**Cost.** One more request.

**Test.** `ConfigDuringUpgradeIT`.
