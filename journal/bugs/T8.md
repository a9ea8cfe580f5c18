# T8: pages and reports did not use the rollups made for them

**Found by** a model that read the dashboard and `report` against `examples/tidewell.toml`. No test of either had that file's layout, in which plays are counted by artist and label but not by track.

| How it showed in 4.0.0 | Fix |
|---|---|
| An artist's or label's page adds up tracks, which at Tidewell's caps is mostly noise, while a third of the budget goes to a rollup that no page shows. | The page charts a daily rollup first, with a switch to the tracks. `GET /v1/privacy` now names the rollup's types for that. |
| `report label=Harbour --week` does the same. With `type=play` it has no artists. | A part for each type that the label's rollup counts, with artists from their own rollup |
| `get artist=Ada --group-by type` is refused, since it also asks for the saves that only the albums' rollup counts. | A breakdown leaves out the values that nothing counts. |
| `artist=Ada type=save` is refused over whole days, even where tracks are counted by type. So is a label's question about an artist whom it shares. | Her tracks stand in, as they do for any other period. |

**Cause.** A filter's field is part of its rollup's key, so only a question that names the type reaches it, and neither client named one.

**Cost.** Such a page ends with the last whole UTC day. For local days, or days before the rollup began, it adds up tracks and says why. Neither client uses a rollup that is filtered by another field.

**Tests.** `dashboard/test/own-rollups.test.js` and `ReportOfRollupsIT` for the first two rows, and `SlowRollupsIT` for the others.

**Options that were set aside.** A page could choose whichever source has the narrower interval, but its unit would then change from one day to the next. A node could answer `label=Harbour --group-by artist` from the artists' rollup, but its sum would silently lack every shared artist.
