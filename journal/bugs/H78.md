# H78: a change of 64 fields stopped ingest from 23:00 to midnight

**Found by** a model that tested the clients and limits and had not written them.

**How it showed.** With 8 keys of 8 fields, one field was replaced. From 23:00, HTTP gave `retry` for whole events, and `send` failed with "more than 64 fields".

**Cause.** The route names the fields of today and of tomorrow, and the wire format allowed only one day's most.

**Fix.** It allows 128. Clients of 2.0.0 still refuse such a route.

**Test.** `FormatsTest.aBatchHoldsAllFieldsOfTwoDays`.
