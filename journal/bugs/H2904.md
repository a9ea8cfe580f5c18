# H2904: a new node stranded a marked import

- **Found by.** A model tester of 6.0.0.
- **How it showed.** Every import, of any day, said that some shards were away.
- **Cause.** No move or repair took a staged day along, and finishing it needed two copies.
- **Fix.** The counters move and repair a pinned day like a closed one. A marked count is closed without asking for its shards again.
- **Cost.** If every copy of a shard is lost by then, the day is closed with that loss, and is recovered like any other. Archives are moved only after `finalize`.
- **Test.** `ImportMarksTest.aMarkedCountWhoseShardsAreAwayKeepsNoDayOut`.
