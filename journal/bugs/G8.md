# G8: a track that nobody played was ranked

**Found by** a model that tried the product as a customer and had not written it.

**How it showed.** An unreleased track was listed with 4,352 events, and its artist ranked second. Nothing marked its row.

**Cause.** A catalogue's new releases are listed from about 3 standard deviations of the noise, which one that nobody plays passes on about one day in ten. Yesterday's large keys are
listed from 5.5. Rankings took every listing as proof of events.

**Fix.** On days of estimator version 4, a key that a test of the known keys may have listed is `unconfirmed` until its published count is 7 standard deviations. Tops, risers and their groups leave it out. The rule covers
all four sets of known keys, and reads no release date, which a catalogue can have wrong.

Judging each row by its own count alone would not do. The noise nearly triples between tests, so a key that was listed at 11 standard deviations can read under 5 some minutes later. A read therefore
looks a doubted key up at the day's earlier tests, and one that passed there stays confirmed.

**Cost.** A real release enters rankings at 7 standard deviations, later than it is listed.

**Tests.** `UnconfirmedKeysTest`.
