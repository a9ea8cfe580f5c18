# A237: a grouped top adds up listed keys only

**Open.** No fix has been built yet. **Found by** a model that listed what the manual of 4.0.0 leaves open.

**How it shows.** `top --group-by artist` gives less than `get artist=Ada`, most of all for an artist with many small tracks.

**Cause.** `Listings.topGroups` goes through the release's listed rows.

| Option | What stands against it |
|---|---|
| Look up all tracks of the groups that lead by their listed keys | Their figures become unbiased, but a group of many small tracks still misses the top. It needs one key for each track, so a region or the rollup `["track"]`, and at most 250,000 tracks. A hundred tracks have ten times the noise of one. |
| Look up the whole catalogue | The limit and the noise grow worse, and the largest labels would be ranked by noise. |
| Rank a rollup from the catalogue where there is one | Right, and `--key artist` does it already. It helps no cluster without one. |

The first and third together look best. They change what a ranking's figure means, and what the dashboard's polling costs, so they need measuring first.

**Test.** `GroupedTopsTest`, which is expected to fail.
