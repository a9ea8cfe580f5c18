# S3528: some coming dates under another name still lift the embargo

**Found by** a model that had not written the code, in a test of [S3116](S3116.md)'s fix.

**Promise.** Without `released`, any column "that holds a coming date" must be named as it (`reference/catalogue.md`).

**How it showed.** At 05:01 on 6 March, a first catalogue was stored, and an analyst read its coming title, in each of these cases:

- `rel_date` is `2026-03-06T23:00:00Z`, that very night.
- It is `2026-04`, `20260401` or `01-Apr-2026`.
- It is `2026-04-01`, beside an empty `released`. The two halves of S3116 are each refused, but not together. The same goes for `"released": null` beside `Release` in JSON.

**Control.** Under `released`, each is hidden or refused.

**Cause.** `ReleaseDates.looksLikeComing` has a pattern of its own, which wants three numbers and a later day. `CsvHeader` and `LooseNames` look at the values only if `released` is absent.

**Idea for the fix.** Also ask `released`'s own parser, but for bare years. Count a time later today as coming. Look at the values of any record whose `released` is empty, in a file in which some record has one.

**Script.** `S3528-coming-dates-under-other-names.py`.

**Fixed in part.** A month, or a date with its month in words, now counts. The other three forms are open, and `EmbargoFailsShutTest.norIsOneThatCouldBeAnotherKindOfValue` shows them. Digits alone may be an id, and a date beside `released` a licence's end. A time later today only needs the clock, and was not reached.
