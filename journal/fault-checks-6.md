# Fault checks of 6.0.0

## The question for many machines

Do the promises hold at full size on separate machines, through real power loss, a cut zone, a pause and a kill, under overload?
One machine cannot take 4.5 million events a second beside its producers, and its nodes share one page cache. The smallest cluster that
answers it has three zones of three 8-core servers, so that a zone is more than a node, and six 4-core producers.
