# The dashboard and the demo

## The problem

An analyst must see at a glance what a count is worth: how wide its interval is, whether it is anything at all, and how old it
is. Nodes serve the page themselves, keys are users' text, and the key's fields are whatever the operator chose. Figures below
are single runs on a shared 32-core machine at a load average of 40 to 100.

## Choices

| Question | Chosen | Not chosen |
|---|---|---|
| Framework | None: ES modules with JSDoc types, packed by Maven as they are. | A bundler would make Node.js a condition of building the program. |
| State | The address's fragment. Nearly every control is a link, which gives history, sharing and the keyboard for nothing. | The query string, which would put keys in proxies' logs. |
| Updates | Poll the latest minute, load everything for that minute by name, then draw once. Named minutes never change, so a map of 40 answers is the whole cache. | The stream: a node has only 64, and its silence does not tell a delay from a quiet moment. |
| Lateness | The header `Hushcount-Clock`. | The browser's clock, which means nothing on a test cluster. `/v1/status` is for operators. |
| Markup | Nodes built by hand, a lint rule, and Trusted Types in the content policy. | Escaping, which must be remembered at each place. |

## What the screenshots showed

- A line through all 1,440 minutes is a blur as thick as its own band. A whole day now has a vertex every 10 minutes; the read-out
  still has each minute.
- An unplayed key's noise filled the chart and looked like a busy day. The axis now reaches at least 12 standard deviations.
- A track released that morning showed "▲ 1,438%", because yesterday's pure noise stood clear of zero, as it does one time in
  40. A percentage now needs a base of 5 standard deviations.
- Hourly bars with a translucent band and a zero zone were three overlapping tints. They became bars with whiskers, grey when
  they cannot be told from zero.
- With 60,000 listeners and the default `estimate.share` of 0.01 by region, the estimate of a count of 14,000 jumped between
  14,000 and 28,000 from minute to minute. The tallies need a large audience. The demo gives them 0.15 and no regions, and
  its estimate still wobbles by about 5%.

## What the analyst's job showed

Rollups, the stream, Parquet and series across midnight worked as documented. A catalogue of 200,000 tracks in 20,000 albums
took 2.6 s as CSV, and 485 of 20,000 unplayed albums stood clear of zero, where 500 are expected.

| In the way | Change |
|---|---|
| Events per hour took a request for each hour, since subtracting rows loses the error. | `per` on series. |
| "The last hour" needed the latest minute first, which a Grafana panel cannot fetch, and risers failed after each midnight. | `since=1h`, which risers cut at midnight. |
| Catalogues are spreadsheets, and the look-up takes JSON. | `examples/catalogue.py`. |

The Grafana URLs were tried with curl, not in Grafana.

## A yesterday for the demo

The first demo had 2 million listeners, whose day is 48 million events: too many to play before a newcomer leaves. With 80,000
it is 1.3 million, and the noise is large enough to see. The clock leaps 30 minutes at a time, with events sent that far ahead.

| On 2 cores, until 15:00 of the second day | Time | Nodes' CPU |
|---|---|---|
| Events in every minute | about 135 s | 243 s |
| Events in one minute of ten | 70 s | 114 s |

The guess was that ingest would be the limit. It was publishing: each minute that has events costs a round through every shard.
The first counts show after about 20 s either way.

The generator plays the same charts each day, so yesterday hid behind today. Swapping neighbours in the ranking made regional
hits trade places with unplayed tracks, and the top three were all "New". Each track now loses a different share of its plays each day.

## Checking the dashboard alone

`dashboard/src` holds the page that nodes serve, as plain ES modules that Maven packs without a bundler. Nodes serve flat file names
only, under a content security policy that forbids inline code and markup made from strings. `bin/test` runs the dashboard's checks if
it finds Node.js 20, and its browser tests if it also finds Chromium. To run them alone:

    cd dashboard && npm ci
    npm run format && npm run check               # Prettier, TypeScript and ESLint
    CHROMIUM=$(command -v chromium) npm test      # against three real nodes
