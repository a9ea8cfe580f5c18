# S21: one Parquet download ended two nodes

**Found by** a model that went to the documented limits, and had not written the code.

**How it showed.** With a catalogue at its limits, a row's joined details have 4 MB. `export --out x.parquet` ran one node out of memory, failed over, and ended the next.

**Cause.** Parquet weighs a row group only every 100 to 10,000 rows. It also keeps each group's least and greatest values for the file's footer.

**Fix.** The group is weighed after each row, and text columns have no statistics.

**Cost.** A reader of the file can no longer skip row groups by a text column's range.

**Test.** `ParquetRowsTest`.
