# L241: the Python client lost each row of a frame that had a gap

**Found by** a model that tested the clients and connectors, and had not written them.

**How it showed.** The manual's own example counted 300 of 1,000 rows. The others had an empty cell in a column that the cluster does not read.

**Cause.** Python writes a gap as `NaN`, which is not JSON.

**Twins.** `pandas.NA`, a duration, an array, bytes or a NumPy integer in any field raised `TypeError` for the whole call. `NaT` was sent as the text `NaT`. One gap in a column of integer ids makes floats of them all, and each was refused.

**Fix.** The cluster reads only text and integers, so `_events.py` maps each value, nested ones too. A gap is null, a whole number of any type is an integer, and anything else is an empty object. The cluster refuses that only in a field that it needs.
Floats from 2^53 on are not taken for integers, since two ids may have become one.

A first version emptied nested values, though a key field with a dot in its name reaches into them.

**Cost.** A Python call for each value, where the encoder ran in C; the time was not measured. A needed field of an unknown type gives `invalid`, where it raised.

**Test.** `test_no_value_of_a_frame_spoils_its_line`.
