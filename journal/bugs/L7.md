# L7: two backups at once left a day with holes

**Found by** a model that tested the backups and had not written them.

**How it showed.** One run exited with 0 and left 40 files of 49. Later runs said "up to date", and the restore failed.

**Cause.** The second run deleted the first one's draft, and any folder of a day's name passed for whole.

**Fix.** A run locks the folder, and a second waits. Each day has a manifest with checksums that are taken as the bytes arrive. Every run checks the
days that the cluster still has, and fetches what is damaged or missing. It fails on a day that holds other releases than the cluster's, and when a
halt keeps the settings out. Days of earlier releases have no manifest, so only their holes are filled.

**Cost.** Each run reads every retained day in the folder, and fetches the catalogue again.

**Tests.** `BackupFolderIT`.
