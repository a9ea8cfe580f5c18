# Figures that did not say which time they cover

A model that followed the guides as a newcomer misread three answers. Each was right, but covered another time than it seemed to.

| Answer | It covered | Now |
|---|---|---|
| The dashboard's totals "since release" | The new album's first 7 hours, beside an older album's first 24 | Each tile names its length, and a note points to the curves. Cutting both to the shorter time would have hidden the older curve's course. |
| The watch list, read at noon | Only the first 128 minutes | A note under the table says so. |
| `get artist=Cleo type=play` on Monday morning | Sunday, since those fields name a daily rollup | A sum's table names its release, and a note says when that is not the latest. |

**Tests.** `profile.test.js` has the tiles. `AnalystGuidesIT` holds the notes to what the guides show.
