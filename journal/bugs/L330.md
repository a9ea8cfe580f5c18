# L330: a whole number in a Protobuf `Struct` made its record invalid

**Found by** a model that tested the clients and connectors, and had not written them.

**How it showed.** Records whose track was the number 77 in a `Struct` were refused and committed.

**Cause.** A `Struct` has only doubles, and Java's printer writes `77.0`.

**Fix.** A whole number below 2^53 becomes its digits before printing.

**Cost.** None. A `confluent.type.Decimal` is still a message, and so no id.

**Test.** `RegistryRecordsTest.aWholeNumberInAStructIsItsDigitsUnlessItMayBeRounded`.
