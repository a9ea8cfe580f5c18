# H1051: a zone that came back had its copies moved while it caught up

**Found by** [runs on 258 one-core servers](../scale-6.md).

**How it showed.** From 20 s after a zone's return, about 270 copies were moved within three minutes, on machines that were already saturated. Overload alone began 86 moves.

**Cause.** A copy that is left out or slow for 20 s is replaced, which is meant for one bad machine. Each move made its new node lag in turn.

**Fix.** While more than two nodes, and more than one in 16, are behind, their copies get the five minutes of one that is loading.

**Cost.** If so many machines are really bad at once, their copies are replaced after five minutes and not after 30 s.

**Test.** `LaggardsTest`.
