# A27: an answer that was read back as a file of keys gave wrong sums

**Found by** a model that tested the reads and had not written them.

**How it showed.** `get --catalogue` on an export made "Ada; Bo" an artist of its own. With a key field named `count`, it looked up the counts as keys. Both exited with 0.

**Cause.** Answers join a duet's artists and write such a field as `key_count`, and nothing undid either.

**Fix.** A label that is exactly the catalogue's joined text stands for its rows. A key file's field is first sought under the name that answers give it.

**Tests.** `ChangedKeysTest.aDuetsArtistsThatAreReadBackFromAnAnswerAreEachAGroup`, `MisleadingInputTest.aFieldIsFirstSoughtUnderTheNameThatAnswersGiveIt`.
