# L33: round doubles were taken for rounded times

**Found by** a model that tested the clients and connectors, and had not written them.

**How it showed.** An Avro `double` of 1,772,773,000 s was refused as rounded by a spreadsheet.

**Cause.** Java prints it as `1.772773E9`, and the guard went by the number of digits alone.

**Fix.** The guard holds for exponents with a plus sign, as spreadsheets write them.

**Cost.** None.

**Tests.** `TimeFormatTest.aRoundDoubleAsJavaWritesItIsExact`.
