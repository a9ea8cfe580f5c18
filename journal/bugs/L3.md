# L3: no command line worked on both sides of a change of fields

**Found by** a model that tested the clients and connectors, and had not written them.

**How it showed.** `--field artist=meta.artist` was refused before the field was needed. Without it, every record was refused afterwards.

**Cause.** The check against mistyped options took the present fields for the only ones.

**Fix.** `send` prints a note and goes on. `replay` and `plan`, whose fields cannot change, still refuse.

**Cost.** A mistyped field name is a note in `send`, and no longer an error.

**Tests.** `ConnectorIT.oneCommandLineServesBeforeAndAfterAFieldIsNeeded`.
