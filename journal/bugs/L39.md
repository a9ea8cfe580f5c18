# L39: records that waited when a field was added were committed uncounted

**Found by** a model that tested the connectors and had not written them.

**How it showed.** Without `--refused` or a `--field` for a new field, up to 5,000 of 5,000 sound records were committed and not counted.

**Cause.** A batch reads its records again by the new fields, after the topic's guard has seen them as events. Its receipt was final.

**Fix.** If refusals are not kept, and an event turns invalid when read again, the receipt is not final unless some record has been an event by
those fields. The command fails, and its restart meets the ordinary guard.

**Cost.** One record that really lacks the field can stop the command once, if it waits just as the field is added.

**Test.** `UploaderTest.eventsThatLackANewFieldAreNotFinalUntilSomeRecordHasIt`.
