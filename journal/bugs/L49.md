# L49: a dropped field ended a CSV pipe

**Found by** a model that tested the clients and limits and had not written them.

**How it showed.** After the midnight at which `artist` was dropped, a log rotated to a header without it. `send -` exited with 1, and 200 sound rows were gone.

**Cause.** The header was checked against the fields that the client last heard of, and nothing tells a client of a dropped field.

**Fix.** For `send`, a later header may lack key fields. Its rows then lack a field, like JSON records, and are held until the cluster has named its fields anew.

**Cost.** A joined file whose later header lacks a needed field has those rows refused, with exit code 3, where it failed with 1. An input's first header
must still have the fields that the client knows of.

**Test.** `ConnectorIT.aCsvPipeGoesOnWhenItsNextHeaderLacksADroppedField`.
