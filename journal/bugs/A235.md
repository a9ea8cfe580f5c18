# A235: watches were hidden, claimed too many minutes, or counted a listener twice

**Found by** a model that tested 4.0.0's answers on a real cluster, and had not written them.

**How it showed.** A deluxe edition's watch on Saturday made Friday's read 0. A release that only the next day's catalogue had claimed all 128 minutes for 68. A listener who played on both sides of midnight UTC counted twice.

**Cause.** One day's time stood for all days, and the minutes followed from the key's time alone.

**Fix.** A period has each day's watch, by the named album's record if there is one. Minutes count only on days whose edition had that time.

**The listener across midnight.** No mechanism can count her once under the guarantee. Take 1,000 listeners who played just before midnight, and 1,000 who played just after. If they are the same people the answer is 1,000, and otherwise 2,000.
But each day's releases may depend only on that day's events, since a day's budget covers only those, and each day by itself looks alike in both cases.

| Option | Verdict |
|---|---|
| Hand the first day's listeners to the second | Her first day would change two days' releases, and outlive its erasure. Events of the first day also still arrive after midnight, when the second has counted her. |
| End the watch at midnight, or give a null total | It loses the figure of every release at midnight in Berlin. |
| **Widen `change_low`** | Built for days of estimator 6, so that JSON, CSV and the dashboard hold too. Sums are built from `change_stddev`, which stays. Earlier days must read as they did. |
| **Widen the interval of tables and reports** | Built. The number of people lies between half of the sum and all of it, so the interval reaches down to half, and a note says why. |

**Test.** `WatchesIT`.
