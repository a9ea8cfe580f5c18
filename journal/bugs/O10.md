# O10: `replace` removed its new node, and could not be repeated

**Found by** a model that followed the runbook and had not written it.

**How it showed.** `replace n2 HOST --id n2` drained the node that it had added. Without `ca.key` it added a node without a folder, and a second run added another.

**Cause.** The id was not compared, the key was read after the cluster had changed, and each run chose its ids anew.

**Fix.** Both are checked first. The chosen ids and ports are noted in `admin/joining.json` before the cluster hears of them, and the same order takes them up again.

**Cost.** Only the last order is noted. A node that an earlier one left without a folder is drained, or added again with its `--id`.

**Tests.** `NodeOrdersIT.aReplacementChangesNothingOrIsFinishedByRepeatingIt`.
