# Changing a part of the catalogue

**The problem.** A service adds a few thousand tracks a day, and had to export and upload all of them each time.

| Option | Verdict |
|---|---|
| Files of changes beside the stored one, or Lucene's segments | Nodes would copy only what changed. But editions, backups and ledgers all name one file by its hash, so each would need a new form. Not built. |
| Merge on the operator's machine | It needs the whole catalogue downloaded, and two operators would undo each other's changes. |
| The node writes the stored rows and the changes into a new file | Chosen. Nothing downstream changes, and the order's ticket already refuses a change that another has overtaken. It takes as long and as much room as a whole upload, less the parsing. |

A track's records are replaced together, since a track has one for each artist and they have no ids of their own. Keeping the cells that a file leaves out would have to guess which old record a new one continues.
So a file that lacks a filled column is refused: dropping `released` in silence would lift an embargo.

`CatalogueUpdateTest` holds random updates against a map, and `RandomCataloguesIT` makes two of three editions by updates.
