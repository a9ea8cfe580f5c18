# Keeping the catalogue that a day was counted with

**Problem.** [Three wrong reads](bugs/CR2.md) had one cause: a rollup's key means what its day's catalogue said, and that file was gone a day later.

| Option | Verdict |
|---|---|
| Refuse every read of a day whose catalogue was replaced | Safe, but a service that stores its catalogue daily could not ask for an artist's week. |
| Keep each day's file | Up to 2 GB for each retained day on every node, and in every backup. |
| A chain of differences | Small, but a read of a day a year ago would search 365 files. |
| **One file whose rows each have a range of editions** | Chosen. It grows by 4 bytes a row and by the rows that changed. Any edition takes one search, and copies and backups need no change. |

Only the last was built; the others' sizes are worked out from the file's limit.

The writer walks both files' indexes of items, which are sorted by hash. It keeps the editions that a retained day's plan names, and the replaced one, with which the next plan may be frozen during the upload.
If two uploads race across that moment, or the catalogue is removed, an edition is lost. Reads then need a key in full, and a scope hides the rows that it cannot vouch for.

## Editions in backups

"Backups need no change" was wrong: they hold days that the cluster has [expired](bugs/A340.md) or [forgotten](bugs/A352.md).

| Option | Verdict |
|---|---|
| Never drop an edition | The file would reach its limit, and then no upload would succeed. |
| Save its edition with each day | Up to 2 GB a day. |
| Keep every file | The same for a daily catalogue. |
| **Keep a file while it is the last to serve a day** | Chosen. One file covers a whole retention period. An unsealed note lists its days, since neither the nodes nor `admin backup` can open a sealed file. |

A restore merges in one pass: it copies the newer file's rows with their ranges, and takes the older file for the one that they replace. Replaying each edition as an upload would have written the file once for each day.
The result is dated a millisecond after the newer file, so the controller's usual rule lets a concurrent upload win, and no message or format changes.
