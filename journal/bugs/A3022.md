# A3022: a CSV row that was cut inside its last cell counts, and counts again

**Found by** a model that tested the clients and connectors, and had not written them.

**Promise.** "Sending a file again is safe: what was counted comes back as a duplicate" (`send --help`). A line that is probably not what its writer meant is `invalid` (`reference/events.md`).

**Steps.**

1. Start a test cluster with epsilon 1e7.
2. Write 300 plays of `trk:5501` under the header `event_id,time,region,track,user`, each with its line end. Pipe them to `send -` from a writer that is killed two bytes before the end of line 150. A writer that buffers its output nearly always ends inside a row. A file that is still being copied has the same bytes.
3. Send the whole file.
4. Do the same for `trk:7712`, with the track as the last column. Publish the minute.

**Expected and got.** 300 for each track. `trk:5501` has 301, since the cut made up another listener. `trk:7712` has 299 and `trk:77` has 1, since the whole row is then a `duplicate`. Every send exits with 0 and prints no note. It is one event for each cut, and only if the last column is an id or a key field.

**How often.** 2 of 2 runs. **Control.** As NDJSON the cut row is `invalid`, and the counts are right.

**Cause.** `CsvReader.next` takes the end of the input for a line end.

**Idea for the fix.** Sound files may lack their last line end, so it cannot be refused everywhere. Refuse such a row in a pipe whose earlier rows had line ends, if its last cell is read and is unquoted, with a habit that allows it. In a file, at least name the line.

**Open.** The cut input is byte for byte a sound file without its last line end, as editors save it and `cat` pipes it. Any rule that refuses the one refuses the other. NDJSON shows its cuts, and the manual says so.

A second reader accepted that, but not that no fix exists: both could be refused, with a habit that allows them. That would refuse every hand-saved file whose last column is an id or a key, to save one event for each cut. It was not built. `MisleadingInputTest` has the expected failure.
