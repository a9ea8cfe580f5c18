# A3113: listeners that doubled `fell`

**Found by** a model tester of the fix of [A2707](A2707.md).

**How it showed.** An artist's listeners went from 1,000 to 2,000, and read -500 to -500, `fell`.

**Cause.** The caps can leave listeners out too, and nothing measures how many. Ratios allowed for that, and movements did not.

**Fix.** A movement of listeners has no interval and no verdict.

**Cost.** No count of listeners `rose` or `fell` any more, the watch list's included. One period's count of listeners is still graded by its noise alone.

**Tests.** `UnitsIT`.
