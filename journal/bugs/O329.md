# O329: an unread `Decimal`, duration or bytes made the Python client send nothing

**Found by** a model that tested the clients and connectors, and had not written them.

**How it showed.** One such value in 1,000 records raised `TypeError`.

**Cause.** The encoder knew only dates and UUIDs beyond JSON's types.

**Fix.** That of [L241](L241.md).

**Cost.** See there.

**Test.** `test_no_value_of_a_frame_spoils_its_line`.
