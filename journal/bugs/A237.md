# A237: a grouped top added up listed keys only

**Found by** a model that listed what the manual of 4.0.0 leaves open.

**How it showed.** `top --group-by artist` gave less than `get artist=Ada`, with an interval that left the truth out.

**Cause.** `Listings.topGroups` went through the release's listed rows alone.

**Fix.** The listed keys choose the groups. From the largest down, `GroupMembers` then names each one's tracks, the ranking looks them up, and it ranks by the new sums. Such a row equals that of `get`.
Every other row has `listed_only`, and tables and the dashboard show it as `at least`.

| Option | Verdict |
|---|---|
| Look up the whole catalogue | Millions of keys, where a token may look up 12,000 a minute. The largest labels would be ranked by noise. |
| Spread a group over all regions | 200 regions times 100 tracks have 141 times the noise of one key. |
| Rank a rollup from the catalogue | `--key artist` does that already. It helps no cluster without one. |
| **Look up the leaders: 5,000 tracks, and 1,000 of one group** | Chosen. It does not depend on `n`, so a top of one starts a top of ten. |

**Cost.** A ranking with unlisted tracks now has a look-up's deadline, random wait and charge, and a sum has all its tracks' noise. Its time was not measured. A group without any listed key is still not ranked.

**Tests.** `GroupedTopsTest` and `dashboard/test/units.test.js`.
