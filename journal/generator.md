# The generator

## The problem

Three users want different things. The accuracy benchmark wants the whole day of each of 10 million listeners, one
listener at a time. Load tests want events in order of time, from 200 machines that do not talk, with one listener's
events spread over them. Speed benchmarks want every event counted, which a realistic day does not give.

## Events as a function of their index

| Option | Why not |
|---|---|
| Simulate listeners, with a timer for each session | 3 million sessions at once, on every producer that shares a listener. |
| Number all sessions by start time, and map them to listeners with an invertible permutation | Both views would give the very same events. But the stream needs a cursor for each region, session length and position, and cannot run at a rate of the caller's choosing. |
| Draw each event's listener independently | No sessions, so repeats are not close in time, and that decides what they cost under spaced caps. |
| **Lanes** | Chosen. |

These were weighed on paper; only lanes were built. Indexes are dealt round a prime number of lanes, and each lane plays
a fixed cycle of 512 session lengths from its own offset. A division and two table reads turn an index into a session
and a position, and hashes of those give the rest. A resent event is an earlier index, and a replay or a save walks back
to the position where the track was chosen. Nothing is stored, so a backlog of 130 million events cost no memory.

The price is that the two views share their habits and not their events. A test holds their statistics together.

## Speed

The guess was 25 ns an event as numbers and 55 ns as bytes. It measured 90 and 133 ns (`counted`: 51 and 99), on a
machine with other work. That was not profiled. In `bench/run main` the generator with its scorekeeping takes 0.2 CPU-µs
an event, against 9 for the system, so it was left alone.

## Realism

No data set was used. The numbers are a model's recollection of public figures: a top track with a few tenths of a
percent of plays, a top 200 with about a tenth, most tracks played hardly at all, a third or more skipped, 1 to 3% fraud.
A log-normal rank fits such a curve with two parameters. Its median was set from the customer's 300 million keys: at 40
million listeners and 2.0 billion events, a median rank of 80,000 gave 345 million keys and 60,000 gave 324 million
(counted on one track in 61).

Three parts are there because they hurt the useful share: bot farms, whose keys are large raw and small capped; sessions
on a loop; and local charts, which spread the head over more keys.

The full-rate day cannot have the same catalogue, or its 130 billion events would touch billions of keys. It has 1.8
million tracks, to stay near 300 million.

## A shape in which every event counts

Raising the caps would have been simplest, but it raises the noise and the floor, so fewer keys are tested each minute
and the lag looks better than it is. The `counted` shape keeps default caps instead. Each session is a new listener's,
has at most 32 events, and takes the low five bits of each track from the position, so its tracks differ. That flattens
the top 32 tracks to equal shares, which is why there is a separate hot key.

Bug, found by the statistics test: lanes get through sessions at different speeds, so the fastest wrapped round the
population early and a listener had 41 events. The benchmarks now use 2³¹ listener numbers, and the number of lanes comes
from the length of the run.

A hot key with a third of the traffic cannot be counted under default caps: 40 million listeners at 4 each is 160 million
events, under two minutes of that key at 4.5 million a second.

## Honest listening

The `realistic` day flattered estimates: every listener had the same taste, so every key lost the same share to the caps. An
independently written day put `estimate` at 1.7 times a tuned DP-SQLP where ours said 2.03. The speed workloads had to stay
byte for byte, so the new habits are new shapes (`QueueHabits`), and the old ones moved unchanged into `ChartHabits`.

Events still had to be a function of their index. Two things made that hard.

| Need | Tried or weighed | Chosen |
|---|---|---|
| A skip is a second event, so a position does not say which track of an album is playing | Walking the session from its start costs up to 200 hashes an event (on paper) | 512 ready-made scripts for each kind of queue. The price: how often a track is skipped depends on its queue, not on the track. |
| Popularity that depends on activity, region, hour and day | A table for each combination is far too large (on paper) | Draw from the chart, and keep the draw with a chance that multiplies the four factors. About 300 ns an event on a busy machine, several times the old shapes. |

The fit took three rounds, on 200,000 listeners and, for the charts, the largest region of 3 million.

| Round | Repeats | Spread of kept share | Yesterday within 5%, 10% | A week ago | No yesterday | In one top ten |
|---|---|---|---|---|---|---|
| First guess | 10% | 4.3% | 69%, 78% | 48%, 63% | 9.4% | 94% |
| Fewer favourites, favourite albums, smaller hits, more of the world's chart | 22% | 6.4% | 86%, 93% | 73%, 84% | 3.5% | 90% |
| More drift, still more of the world's chart | 22% | 6.4% | 83%, 91% | 61%, 81% | 3.5% | 83% |
| Real | 24% | 6-10% | 76%, 91% | 51%, 72% | 2.7% | 79% |

A wrong guess: leaning albums towards heavy or light listeners alone gave too little spread. Albums that are returned to, against
albums heard once, gave the rest. The old day's twelve hits were far too large a part of the top 100. Days are still somewhat
steadier than the real chart, which flatters any prior taken from earlier days.

`tidewell` peaks at 1.5 million a second, and the regions' clocks make the peak only 1.28 times the mean, so it has 103 billion events, not
60. With 4 million tracks it had at least 600 million keys, judged from one region's curve of distinct tracks; 1.8 million gives about 310.

## Fans

A second independently written day again undid a gain: pacing took it from 1.67 to 1.42 times a tuned DP-SQLP, while our own days
showed little harm. Pacing starts within a session, so it matters whether a track's popularity is tied to its place there. `fans` and
`tidewell-fans` add that and five other traits, and the older shapes' events stayed the same, bit for bit.

| Useful share, 2 million listeners in three regions | 120 points, paced | Unpaced | 250 points, paced | Unpaced |
|---|---|---|---|---|
| `playlists` | 23.0 | 24.4 | 21.5 | 22.2 |
| `fans` with sessions of 8 events, the first try | 25.1 | 27.3 | 25.7 | 26.7 |
| **`fans` with sessions of 16** | 22.0 | 24.2 | 22.9 | 24.0 |

So pacing costs `fans` 9% at 120 points, against 6% on `playlists` and 15% on the independent day. The harm has the same cause, but is still smaller.

Lanes space all of a session's events evenly, so they cannot make a run of skips, or a batch. These shapes have a `Timetable` instead:
2,048 ready-made sessions share one cycle of indexes, and each event takes the first free slot at or after its own time. An event is still
a function of its index, and the file now has the same timing as the benchmark's view. Making every listener's day and sorting the events would
have been simpler, but needs the whole day in memory.

## The fit of `albums`

The real figures are from 41 people's published Spotify exports, the hetrec2011 Last.fm set and Spotify's daily US chart.

| | Real | `albums` |
|---|---|---|
| Plays a listener and day: mean, median, 99th percentile | 68, 49, 336 | 69, 48, 331 |
| Plays that repeat a track of that day | 24% | 22% |
| Spread, between large tracks, of the share that 120 points keep | 6 to 10% | 6% |
| Plays of the top 100 that yesterday predicts within 5%; within 10% | 76%; 91% | 83%; 91% |
| The same from a week ago | 51%; 72% | 61%; 81% |
| Plays of the top 100 with no yesterday | 2.7% | 3.5% |
| Top-ten tracks that are in only one country's top ten | 79% | 83% |
