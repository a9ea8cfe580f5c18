# Counts in PostgreSQL

**The problem.** psql and BI tools could not connect. The only SQL was a DuckDB macro over a file, which nobody could schedule or share with a label.

## Decisions

These are of 6.0.0. [A2806](bugs/A2806.md) and [A2300](bugs/A2300.md) have what has changed since.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where the state is | One row in the database, locked by every transaction. Each step reads from the database what is left to do. | A lease for one exporter. It needs a timer, and a paused holder would still need this check. |
| Catching up | A step at each hour's end and at the newest minute | A step for every minute. `latest` would be replaced 1,440 times for a day's outage, and nobody could read those rows. |
| How a sum knows what it lacks | By its view. `label_daily` is the full product of tracks, regions and days, joined to what was fetched, so a missing row is a row of nulls. The other views' sums are always open-ended. | A flag on each row. An aggregate sees only the rows that are there, so a group with one complete label in it would pass for complete. |
| Regions that were never listed | A row with a null region for each track and day | Marking sums of several regions. A cluster with one listed region would have passed it off as the world. |
| Duets | The aggregate collects its rows and drops repeats | A running state, which is smaller but doubles a duet after a join with the catalogue. |
| Incidents | A table that the views apply | Copying the periods again. That fails for days past the cluster's retention, and is slow. |
| Marks of delays | Copying a period again at ages of 1, 2, 4, … hours, for a day | A table of marks by region. It would be a second implementation of which group a key belongs to. |
| The embargo | The cluster's own minute, copied with each step | PostgreSQL's clock, which could end an embargo early. |
| The catalogue's version | The time of storing, the grant and the embargo's minute | The file's SHA-256. With all released records in hand, it would confirm a guess at an unreleased one. |
| Keys with names, such as a rollup by artist | Only readers who see everything get them | Repeating `KeyJudge` in SQL. It needs every day's edition of the catalogue. |

The functions in SQL are a third copy of the intervals' formulas, after Java's and `examples/sums.sql`. `SumsTest` compares 3,000 random sums and their ratios with Java's, to the last digit.

## Speed

`experiments/postgres-lag/run` publishes 100,000 listed keys on one node, and times each release from when the cluster serves it until
the export has committed it. PostgreSQL 15 had its default settings. All three shared 19 cores with other work.

| Release | Seconds, at a load of about 100 | In a second run, as the load fell to 38 |
|---|---|---|
| The first, with the command's start and the catalogue | 27.5 | 4.5 |
| Ordinary minutes, in order | 13.0, 8.1, 7.7, 6.2, 5.5, 7.6 | 2.5, 2.2, 2.2, 2.4, 3.2, 3.1 |
| An hour's end; a day's end | 14.6; 13.9 | 4.4; 7.6 |

The aim is 10 s. Four of the first run's nine missed it. No run has been made on a quiet machine.

## What went wrong

- The first run of that script ended with a 500. The search for newly released records failed on a catalogue without dates, and every test's catalogue had them.
- A new member of `RowLayout.Extra` put the error parts into every look-up, through an `EnumSet.allOf`. The tests against the OpenAPI document caught it.

## Superset

Superset 4.1.2 connected as a label's role. Its chart queries of `label_daily` and of the guide's `last_week` gave exactly the figures and intervals of `get`.
They were made through its HTTP interface, not in a browser. It accepted a weekly report, but refused an alert on the same chart, since the trial's script named no `creation_method`. No mail was sent.
