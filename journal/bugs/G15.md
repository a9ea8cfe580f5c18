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

**What is left.** A node of one core still acknowledges such a burst faster than it counts it, since events are slowed only once the counters have been behind for 10 s. A rise of the caps is known only at the seal, so that release still waits for one short bar for each unlisted key.

**Tests.** `CandidatesTest` and `NoiseWorkUnderElectionsTest` count the Gaussians. `SamplerTest` and `GoldenTest` hold the bits. `BacklogsTest` has the part that is left, as a known bug.
