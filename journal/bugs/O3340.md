# O3340: The machine that replaces a slow node inherits its handicap

**Found by** a model that had not written the code.

**How it showed.** Of four equal nodes, one lost 90% of its time to its host. The controller shifted its lead, and then some copies, to the others, as it should.
The operator then replaced that node with a sound machine. `status --wait` succeeded, but the new node led nothing, and another led half of all listeners.
That had not changed three and four minutes later, in two runs of two. In the run with more shifts, the new node also had two ledger copies, where another had four.
No event was lost. The node with two leads has twice the judging and twice the listeners in memory, and the new machine relieves it of neither.

**The promise.** Nodes get replicas and leadership in proportion to their size, and shifted work goes back (nodes.md).

**The control.** Without a slow node, the same replacement leaves each node with one lead.

**The cause.** A shift is recorded for both the giver and the taker. `ShiftPlanner`'s constructor drops the records of a node that has left, but keeps those of its partners.
`NodePool.loads` then counts the taker as lighter than it is, so evening out sees nothing to do. `ShiftPlanner.pays` returns work only to a node with `given > 0`, and none is left.
The records never expire. By the code, the state ends only if the taker gets too busy itself, or leads more than is planned.
The same should happen when the taker is drained: the giver's record then outlives the slowness. That was not run.

**Fix.** What a cell's nodes gave and took of one kind of work must add up to nothing. If it does not, `NodePool.shifts` drops those records, for evening out and for shifts alike.

**Cost.** Another slow node of that cell gets its work back, until it is found again a few minutes later.

**Test.** `ShiftPlannerTest.theMachineThatReplacesASlowNodeGetsAWholeShare`.
