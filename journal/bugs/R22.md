# R22: `get --catalogue` refused the CSV of `get --against`

**Found by** a model that tested the clients and connectors, and had not written them.

**How it showed.** A key that starts with `-` had the apostrophe that guards it in a spreadsheet, and was refused for it.

**Cause.** The product's own CSV was known only by the columns of counts.

**Fix.** It is known by those of movers too.

**Cost.** None.

**Tests.** `MisleadingInputTest.theCsvOfMoversIsReadWithoutItsFormulaGuards`.
