# D13: the dashboard compared an artist with another row's track

**Found by** a model that tested the clients, connectors and reads and had not written them.

**How it showed.** On an artist rollup's first day, with the same plays as the day before, its rows showed ▲ 307%, ▲ 35% and ▼ 60%.

**Cause.** A day without the rollup answers for an artist with a row for each of her tracks, and the ranking matched rows by place. The tile and the
chart set the rollup against the sum of her tracks, which has other caps.

**Fix.** The scene tells whether the day before had the view. If not, the ranking, the tile and the chart show no day before.

**Cost.** One more small read, which the page remembers.

**Test.** `dashboard/test/rollups.test.js`.
