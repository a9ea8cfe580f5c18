# S2907, S2305, S2405, S2406: an odd or missing date meant "released"

**Found by** model testers of 6.0.0.

**How it showed.** Analysts read a coming release's title after each of these: an update in Parquet with the column `Released` (S2907), an update in JSON in which one record of several forgot its date (S2305),
the placeholder `9999-12-31 23:59:59-05`, which was stored as `+10000-01-01T04:59Z` (S2405), and `3/6/27` under the pattern `M/d/y`, which was stored as the year 27 (S2406).

**Cause.** The embargo compares text, and nothing made sure that a date had a year of four digits. A record without a date is shown, and the only guard looked at a file's columns as a whole, and only in updates.

**Twins.** A time without a zone kept only its date, with a warning (D29). Seconds were dropped, so a record showed up to 59 s early. `catalogue store` had no guard at all. A column `release_date` got only a note.

**Fix.**

- `ReleaseDates.read` is the one way in. It refuses a year outside 1000 to 9999, caps the placeholder, rounds seconds up, and refuses a time without a zone that may be still to come. Text then sorts as instants do, also in PostgreSQL.
  Parsing every row's date on every read was the other way, and would have needed a second parser in SQL.
- `ReleaseDates.ofStored` reads an odd year that an earlier release stored as 9999-12-31. To guess the century would have changed the watch list of a day that nodes of 6.0.0 count too.
- `UndatedRecords` never lets a hidden record lose its date. It refuses a new record without one in an update of a catalogue with dates, and in a whole file if the stored one dates every record.
  The first try refused every new one, and broke the daily file of a catalogue that dates only its new releases, which an older bug's script stores.
- JSON's and Parquet's names match in any case, as CSV's do (`LooseNames`). A likely other name, such as `release_date`, is refused until `--field` maps it.
- An update is checked record by record.

**Cost.** An update that adds old tracks without dates must now give them a year. The example of an update in the OpenAPI document did that, and has a date now. Records that 6.0.0 stored with a year of two digits are hidden until they are stored again.

**Not covered.** In a first catalogue, or in a whole file where stored records lack dates too, a new record without one is shown: nothing tells it from the back catalogue, and hiding it would make sums too low without a word. A month or a year counts from its first day, as the manual says.

**Tests.** `EmbargoFailsShutTest`, of whose 21 cases 19 failed before, and `StoredDatesTest`. The four scripts and their controls pass.
