# A71: a key file was read as other keys than `--key` named

**Found by** a model that tested the analysts' reads, and had not written them.

| How it showed, with exit code 0 | Cause |
|---|---|
| `--key track --group-by type` gave 0 for 400 beside a rollup `[track, type]`, where `type` was the analyst's own column. | Fields and labels travel as one object, and the cluster takes every name that can be a field for one. |
| A top that was read back with `--key artist,region` gave 0 for `Ada; Bo`. | [A27](A27.md)'s fix undid the joining only for labels. |

**Fix.** Both are refused, with the way out. Neither can be told from its other meaning: the analyst may want the rollup by `type`, and a producer may send `Ada; Bo` as one artist.

**Cost.** `--key track --group-by region` on a file with regions used to read the main key, and now needs `--key` left out.

**Second fix.** A model that tested the first, and had not written it, found that it knew only some of the cluster's ways to read a label. `--key artist --group-by region` gave 0 for 700, and `--group-by label` 600 for 900:
the label had narrowed the artist to some tracks. The guard did not run without `--key`, and let `Ada; Bo` through beside a rollup `[track, artist]`. All are now refused.
Such a key cannot leave out its track, so `--field artist=artist` is the way to say that the cell is one name.

**Third fix.** The command checks one day's keys. The next tester got 0 for 400 on the first day of a series, on which the label had been a rollup's field: a series is read in parts where a rollup such as `[artist]` begins,
and each part went by its own fields. The cluster now refuses a series in which a `group_by` name would have both meanings.

**Tests.** `KeyFileIT.aLabelThatWouldMakeAnotherKeyIsRefused` and the three after it, and `ChangedKeysTest.aSeriesIsRefusedIfItsLabelWouldBeAFieldOnSomeDaysOnly`.
