# L32: JSON values with a byte-order mark counted by turns

**Found by** a model that tested the clients and connectors, and had not written them.

**How it showed.** 500 of 1,000 were `invalid`, and committed.

**Cause.** Jackson's kept parser takes a mark only as its first bytes, and is renewed after each failure.

**Fix.** `JsonEventParser` skips a mark before each record.

**Cost.** None.

**Tests.** `MisleadingInputTest.everyRecordOfATopicMayStartWithAByteOrderMark`.
