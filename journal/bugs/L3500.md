# L3500: two clocks that started ahead won if the right one started later

**Found by** a model that tested the fix of [L28](L28.md), and had not written it.

**How it showed.** The node with the right clock started 8 s after the two that were nine hours ahead. Those hours were published empty, 3 of 3 times.

**Cause.** After 5 s the two agreed on their time, and so counted as having kept it, although the restart gate still waited for the third.

**Fix.** A node that has just started takes a time as kept only once it has heard every clock of the group. If the others do go on without the third, their releases show its clock to be slow, so it holds nobody back later.

**What is left.** The third clock is sampled once a second, and must be heard before the gates and elections that wait for that node are over.

**Test.** `ClockLeapTest.norIfTheRightClockStartsLast`.
