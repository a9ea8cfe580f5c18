# L1071: after a rollback, a day could be imported twice

**Found by** a model's [privacy review](../privacy-review-6.md).

**Cause.** Only releases left marks in the store. Disks that were put back to before an import, with no release marked since, showed no rollback, and a second count of the day spent a second budget.

**Fix.** `DayImport` marks a count in the store once its shards are in, and only then closes it. A count is refused if its day has another's mark.

A try that dies between the mark and the closing looks just like a rollback to that moment. So the next try closes the marked count, which shows the same values in either case, and asks to be run again:
its own plans have not learnt from that count.

**Costs.** An import fails while the store is away, or its folder is another run's. If one of two racing imports is displaced just as it marks, that day can never be imported. Nor can one whose budget or catalogue changes between mark and closing.

**What is left.** Without a store nothing has changed, as for releases ([L16](L16.md)). A rollback that only an import's mark shows refuses that day, and does not halt the cluster.

**Tests.** `ImportMarksTest` kills tries and puts states back at random, with the controller's rules and a bucket in memory. All three cases fail without the mark.
