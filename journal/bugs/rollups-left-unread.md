# T8: pages and reports do not use the rollups made for them

**Open,** and without a `@KnownBug` test. **Found by** a model that read the dashboard and `report` against `examples/tidewell.toml`. No test of either has that file's layout, in which plays are counted by artist and label but not by track.

| How it shows | The fix that was tried |
|---|---|
| An artist's or label's page adds up tracks, which at Tidewell's caps is mostly noise, while a third of the budget goes to a rollup that no page shows. | The page charts a daily rollup first, with a switch to the tracks. `GET /v1/privacy` must name the rollup's types for that. |
| `report label=Harbour --week` does the same. With `type=play` it has no artists. | A part for each type that the label's rollup counts, with artists from their own rollup |
| `get artist=Ada --group-by type` is refused, since it also asks for the saves that only the albums' rollup counts. | A breakdown leaves out the values that nothing counts. |
| `artist=Ada type=save` is refused over whole days, even where tracks are counted by type. So is a label's question about an artist whom it shares. | Her tracks stand in, as they do for any other period. |

These fixes passed nine new tests on real clusters. They came too late for 4.0.0, since the guides' tests had not run on them, and the last one changes what a scoped token is answered.

**Options that were set aside.** A page could choose whichever source has the narrower interval, but its unit would then change from one day to the next. A node could answer `label=Harbour --group-by artist` from the artists' rollup, but its sum would silently lack every shared artist.
