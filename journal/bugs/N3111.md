# N3111: the on-call guide lets one listener decide an incident

**Found by** a model tester of [A2001](A2001.md)'s fix.

**Promise.** "Analysts see incidents, so one must not depend on any one listener" (`reference/http-api.md`).

**Steps.** The cluster is down from 20:00 to 23:30, and adds an incident. The producers catch up at once. In one of two worlds, the target then sends one play of the day before. The operator reads `admin verdicts`, and follows `guides/on-call.md`: "remove it if no event was `late`".

**Expected and got.** Analysts see the same in both worlds. They see the incident exactly if the target sent that play, in 2 of 2 runs. **Control.** If the operator leaves the incident, both worlds have it.

**Cause.** The guide has the operator apply the very rule that A2001 rejects for the code. The program is not at fault.

**Idea for the fix.** Let the operator go by the producers' clocks, such as whether they had caught up before midnight, and never by the totals of verdicts. Say so beside `incident add` too.

Open.
