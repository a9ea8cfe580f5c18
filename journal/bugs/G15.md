# G15: many keys at the floor delayed the release

**How it showed.** At epsilon 20 the floor is 2. Two events on each of 2 million keys were acknowledged at once, and a node of one core published their minute 43 to 83 s later.

**Cause.** A key that reaches the floor gets a bar for a window of up to 256 minutes, which took about 130 Gaussians, each with a call of the cipher. In a minute with a new salt, as a day's first is,
those bars were set under the old salt. So the close set them all again while the release waited, and the next minute a third time.

**Fix.** No published bit changes, and neither does the proof: a bar only spares tests whose outcome it implies.

- A key's first window has at most 8 minutes, so a burst costs about one value for each key. The long windows follow over the next 8 minutes. The same holds after a start and after a change of the noise.
- Bars are set under the seed that the controller has drawn for the open minute, so its close draws nothing.
- A block whose every minute is wanted gets its Gaussians from one call of the cipher and one vector loop.

**Measured.** The same burst, on one shared core of a busy machine, was published after 8.5, 13.4 and 6.6 s, where the aim is under 10. In the last run the node used 6.6 s of processor time meanwhile. In profiles of three nodes with light listeners, bars fell from 105 to 33 ns an event. The three changes were not measured apart.

**Not possible.** Skipping the noise of keys far under the threshold. A Gaussian is bounded only by 16.2, and that much on one level of the tree reaches the threshold.

**The second cause.** A node of one core still acknowledged such a burst faster than it counted it, unless it could set its threads' priorities. With them the release took 1.8 s, and without them 9.6 s. Events were slowed only after 10 s of backlog, and then so gently that a small node felt it after about 40 s.
That patience was meant for counters that recount after a start.

**Its fix.** `CountingBacklog` tells the two apart: a backlog is a recount only if the counters have not reached that ledger's newest rows since a copy was loaded. Any other slows events from 2 s on, and fully at 8 s.
So short a grace needs an exact signal. One full answer a second used to count as a lasting backlog, even if the counters rested in between. Now a backlog ends as soon as every ledger's last answer was short.

| The same burst without `CAP_SYS_NICE`, in turn, on a core that other work shared | Events took, s | The release, s |
|---|---|---|
| Before | 36, 33 | 9.9, 4.8 |
| After | 47, 35 | 3.1, 2.5 |

The work is the same, so producers now do the waiting that the release did. `Plan.publisher` also got a short cut, for the 5% of the counters' time that it had in a profile. It was not timed apart.

**Not tried.** A bar costs about 4 µs, of which the key's HMAC and AES schedule take a third, and its Gaussians nearly half. Both are part of the stored format.

**What is left.** A rise of the caps is known only at the seal, so that release still waits for one short bar for each unlisted key.

**Tests.** `CandidatesTest` and `NoiseWorkUnderElectionsTest` count the Gaussians. `SamplerTest` and `GoldenTest` hold the bits. `BacklogsTest` and `CountingBacklogTest` have the second fix.
