# Checks of the operator's tools, at c1969b95

A model that had not written the code read the orders, backups, store, catalogue and retention, and tried them on unchanged processes on one busy machine.

## Finds

Each showed twice, and its control passed.

| Id | What happens | Takes |
|---|---|---|
| [L3042](bugs/L3042.md) | The slower of two changes of the catalogue undoes the faster, and lifts an embargo. | Plain use |
| [L3043](bugs/L3043.md) | An update acts twice, and undoes a later one. | A lost answer |
| [L3046](bugs/L3046.md) | `recover --backup` gives up the store's minutes, and epsilon rises again. | A total loss, and an older place named |
| [L3041](bugs/L3041.md) | `backup` never checks the days that only it has. | Damaged files |
| [L3045](bugs/L3045.md) | A catalogue of another field drops every edition. | A renamed key field |
| [N3044](bugs/N3044.md) | A restore passes the daily ceiling. | An operator who means to |
| [S3040](bugs/S3040.md) | Incidents push changes out of the audit log. | The same |
| [O3047](bugs/O3047.md) | An interrupted restore stops `since=7d`. | A stopped command |
| [O3048](bugs/O3048.md) | An update fails a backup. | Plain use |

## Orders beside load and faults

Four nodes ran on a test clock, without noise, with a store, `local_days` and a rollup from the catalogue. One producer sent about 500 events a second and resent old ones, and two feeds updated the catalogue over HTTP.
After each random step, counts were compared with the verdicts, earlier look-ups and tops were read again, and the catalogue and revoked tokens were checked.

| | Run 1 | Run 2 |
|---|---|---|
| Seconds, and days | 835, 14 | 691, 8 |
| Events | 458,700 | 304,500 |
| Resends with a verdict, of which none counted | 30,020 | 19,520 |
| Acknowledged updates, all kept | 1,685 | 1,076 |
| Counts compared, and reads repeated | 203, 148 | 352, 429 |
| Nodes replaced, alive or dead | 7 | 1 |
| Kills and pauses, some with `data/` emptied | 2 | 31, of which 24 beside an order or outage |
| Moves and outages of the store | 3, 4 | 2, 3 |
| Restores, changes of settings, restarts under a mark | 5, 8, 4 | 4, 6, 3 |
| Wrong answers | 0 | 0 |

Run 1 began on 6.0.0, was upgraded node by node, passed a midnight and was finalized. Its retention fell to two days, so 209 more look-ups gave 410. Backups and one restore failed aloud (O3048).

## What else held, in one run each

- The store could not be removed while days were on their way back to three nodes: 78 tries in 6 s were refused.
- After a rollup's filter changed, reads across the change gave null or 400, and no short sum. An `artist_id` that an update brought in gave none either.
- Tops followed a new or removed incident at once, and gave 410 after the day expired. The expired days left the store.
- A store's folder named `r&d é+1 <x>%41` was written, restored from and swept.
- Catalogues that were cut short, in gzip, JSON or on the wire, were refused. So were short rows, long rows and stray quotes. A gzip file of 41 members was read whole.
- What `config show` printed gave the same settings again for 15 of 16 files. The other had a DEL character in a filter, which is printed unescaped and then refused.

## Leads

- `catalogue store` of a file with the column `withdrawn` stores the withdrawn records, and one without a date is shown. MySQL's `0000-00-00` means released too. Neither warns. Each was seen once.
- `Api.withTicket` sends every overtaken order again, so `config apply`, `token revoke` and `maintenance end` can undo a later order as in L3042.
- `CatalogueEndpoints.upload` takes its columns from the newest plan. Around a change of the main key, `artist` or `label` may be dropped, and updates of tracks that have them refused.
- `skip-store-check` and `retire-certificates` are not rationed either (S3040).
- The marks under `imported/` are not written again after a move of the store without a copy, or after a deletion.
- After a restore of one expired day with `--day`, every period that crosses the later expired days fails until `give-up-days`.
- A day's verdict totals were still in `data/ingest` just after its counts had expired.
- Not run: real noise with prices, cells, TLS and certificates, join secrets, sign-on, going back to 6.0.0, the ceiling over several days, and rollbacks.
