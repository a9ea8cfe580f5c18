# 7.0.0 at scale

**The questions, written before the first runs.**

1. Nine one-core servers that lead 1.5 GB each took 130 s to come back from a kill of all. Where do those seconds go, thread by thread, and what are 6.0.0's waits at a restart and at splits under the project's own load?
   Each needs a page cache of its own, and their files need about 100 GB, which the one machine lacks.
2. What makes a server 43% busy at a low rate, and what makes the slowest servers slow? That needs uneven machines whose network uses their own core.
   Forty-eight servers in four cells, with 96 producers, are about the fewest that give a node the messages that it has among 258.
