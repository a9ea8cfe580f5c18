# A340: a restored day lacked its edition of the catalogue

**Found by** a model that tested backups and recovery, and had not written them.

**How it showed.** An expired day was restored under a longer retention. An album that had read 700 read 0, and a label got 404 for its own album.

**Cause.** The catalogue's file keeps only the editions of retained days, and a backup kept only the newest file.

**Fix.** A backup keeps an older file while it is the last to serve one of its days (`CatalogueShelf`). A restore merges the editions that the restored days need into the cluster's catalogue (`CatalogueBackups`).
Where an edition is gone, a look-up goes by the present catalogue's tracks if it has any; it used to assume that the day had counted the key.
[The options](../catalogue-history.md#editions-in-backups) are weighed beside the format.

**Cost.** With a daily catalogue, a folder of backups keeps one more file for each retention period that it reaches back. A merge writes and copies the catalogue once.
Between a day's restore and the end of the command, the day lacks its edition. Editions that 4.0.0 has deleted are gone, and the restore names their days.

**Tests.** `RestoredEditionsIT`, `CatalogueShelfTest`, and `HistoryTest.aMergedFileReadsAsItsBaseAndHasTheEditionsOfBoth`.

**Removal, in 6.0.0.** `catalogue remove` was the only way left to lose an edition. It now withdraws every track and keeps the editions, as any upload does, and only `--forget` gives them up.
That option stays for a catalogue that must leave the disks, or whose history has outgrown its limit. `RestoredEditionsIT.afterARemovalAnAlbumThatTheDayLackedIsNotSaidToHaveNoPlays` failed before.

**A gone edition, in 6.0.0.** If an edition is gone for good, by `--forget`, with every copy, or under an earlier release, and no track can stand in, a key that it lacked reads about 0 to a token that sees ahead.
The counters hold the same for it as for a key that nobody played. So such a figure is now marked `incomplete`, which takes away its upper end, unless the day lists the key. A period is marked if an edition of one of its earlier days is gone,
since a reading does not say on which days its key was listed. That marks many keys that were counted in full. The same test ends with this case.
Refusing all keys that the day did not list would take away every small published value of those days, which must stay readable.
