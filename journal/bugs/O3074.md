# O3074: the Tidewell guide's install step is refused

**Found by** a model that tested the fix of [H2202](H2202.md) and had not written it.

**Promise** (guides/tidewell.md, "Install"). `hushcount init --config examples/tidewell.toml --max-epsilon 2 --max-delta 1e-9` writes the cluster's files. It does in 6.0.0.

**Steps.** Run that line.

**Expected** the folders. **Got** exit 2, "rollups.kept cannot be used under a ceiling" (2 of 2 runs). **Control:** without the ceiling, exit 0.
A cluster that 6.0.0 made by this guide starts and plans, but refuses `config apply` of its own unchanged file. So it can change no setting without giving up the tables that correct its artists' and labels' estimates. The changelog's step, to lower epsilon, does not help there.

**Cause.** `Ceiling.check` now refuses `kept` under a daily ceiling too, and the example has two tables.

**Fix.** The guide sets no ceiling, and says that one rules the tables out. A cluster may keep a table that one of its days has, since that spends nothing more.

**Cost.** A new cluster has either a ceiling or estimates of daily rollups.

**Test.** `CeilingPlansTest.aKeptTableIsRefusedUnderAnyCeilingUnlessADayHasItAlready`, and the guide's own commands in `OperatorGuidesIT`.
