# R41: a long name of a member that is not read made its event invalid

**Found by** a model that went to the documented limits, and had not written the code.

**How it showed.** An event with a member whose name had over 1,024 bytes was refused as malformed JSON, although the manual says that other fields are ignored.

**Cause.** Jackson remembers the names that it meets, so their length was limited to protect the heap.

**Fix.** Such a record is read again by a parser that is then thrown away with all that it remembers.

**Cost.** These records are read twice. Others take the same way as before.

**Test.** `EventReaderTest.aMemberThatIsNotReadMayHaveAnyName`. A cluster of three counted an event with a name of 5,000 bytes.
