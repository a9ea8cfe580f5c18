# A2703: a ratio of listed tracks was far too low

**Found by** a model tester of 6.0.0.

**How it showed.** Under `lookups = "listed"`, an album's skip rate of 10% read 3.2% to 3.9%.

**Cause.** A sum left hidden keys out without a trace, and the ratio took it for whole. It also ignored delays, incidents and missing minutes.

**Fix.** A sum that leaves out keys is marked `listed_only`, and tables call it `at least`. That includes the sum beside `--group-by region`, which lacks the regions without a listed key. `Gap` names what a figure can lack, and any gap withholds a ratio.

**Cost.** There is no ratio for a period that reaches back before the cluster began, or that is delayed.

**Tests.** `StatedBoundsIT`, and `FigureCasesTest`. The cases in `figure-cases.json` run through the cluster, the commands, the dashboard and the SQL.
