# O202: a catalogue of 10 million records could be stored, but not replaced

**Found by** a model that tested 4.0.0, and had not written it.

**How it showed.** On a node of 4 GiB, the next day's file got 413.

**Cause.** Writing a history took 34 bytes of heap a record: two indexes at once, and a list of the former rows that was copied once. A request may take a third of the heap.

**Fix.** A former row takes one bit, and the first index is dropped before the second is made. That leaves 18 bytes, so 12 million records fit.

**Cost.** A file without a history is sorted once more.

**Tests.** `HistoryTest.twelveMillionRecordsCanBeReplacedWithinAThirdOfTheHeapOfASmallNode`.
