# R9: one unreadable schema stopped the connector for good

**Found by** a model that tested the clients and connectors, and had not written them.

**How it showed.** One record of a Protobuf edition failed every start, even with `--refused`.

**Cause.** A schema that could not be parsed threw past the place that keeps refusals.

**Fix.** It is treated like a schema that the registry lacks, and so are references that are missing or run in a circle.

**Cost.** None.

**Tests.** `RegistryRecordsTest.aSchemaThatCannotBeReadCostsOnlyItsOwnRecords`.
