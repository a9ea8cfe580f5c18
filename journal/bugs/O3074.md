# O3074: the Tidewell guide's install step is refused

**Found by** a model that tested the fix of [H2202](H2202.md) and had not written it.

**Promise** (guides/tidewell.md, "Install"). `hushcount init --config examples/tidewell.toml --max-epsilon 2 --max-delta 1e-9` writes the cluster's files. It does in 6.0.0.

**Steps.** Run that line.

**Expected** the folders. **Got** exit 2, "rollups.kept cannot be used under a ceiling" (2 of 2 runs). **Control:** without the ceiling, exit 0.
A cluster that 6.0.0 made by this guide starts and plans, but refuses `config apply` of its own unchanged file. So it can change no setting without giving up the tables that correct its artists' and labels' estimates. The changelog's step, to lower epsilon, does not help there.

**Cause.** `Ceiling.check` now refuses `kept` under a daily ceiling too, and the example has two tables.

**Idea.** Take the ceiling or the tables out of the guide, and say what that costs. Let a cluster keep the tables that it has already, since they spend nothing more.

Open.
