# A2704: the examples dropped `incomplete`

**Found by** a model tester of 6.0.0.

**How it showed.** With an incident, `examples/sums.sql` gave 1,200 to 1,231 for 2,200, and `skip_rate.py` 19.5% to 20.5% for 10%.

**Cause.** The macro knew only `delayed`, and files had the other marks' columns only at times. The script read no mark.

**Fix.** A file with error parts always has every mark. The macro passes them on, and adds the `figure`, `low`, `high` and `quality` of `get`. The cluster withholds such a ratio, so the script prints the reason.

**Cost.** The macro fails on a file that 6.0.0 exported, since that lacks the columns.

**Tests.** `FigureCasesTest`.
