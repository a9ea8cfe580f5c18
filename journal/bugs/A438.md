# A438: a report gave plays as listeners, and listeners as plays

**Found by** a model that tested the fixes of reads.

**How it showed.** Under "Daily listeners", a label had 100 and its only track 200. Under "Total play events", a day of 200 plays read 100.

**Cause.** A part took its unit from its total. Each section is another request, which another rollup may answer.

**Fix.** Each line keeps the unit of its own answer. A section that differs from its total says so, in its heading and in the CSV's `by`. A movement in another unit is left out, with a note. Leaving such sections out too would have lost a label's tracks.

**Twins.** `get --with` put one artist's plays beside another's listeners; those are now `unknown`. Movers of listeners compared estimates of events, and now compare the counts. The dashboard's is [A462](A462.md).

**Tests.** `UnitsIT`, and the daily report in `RandomCataloguesIT`.
