# L219: even a store misses some rollbacks

**Found by** a model that read the manual against the promises. It is open.

**Cause.** A release does not wait for its mark in the store, and events have none. So disks that go back by less than the store has heard look like a power cut.

**Not tried.** Waiting for the mark would close the gap for releases, but every outage of the store would then stop them. It would do nothing for the open minute's events.

**Test.** `ControllerLeaderTest.norDoTheyIfTheStoreHadYetToHearOfTheMinute`, which is expected to fail.
