# A3323: more input that was misread in silence

**Found by** a model that tested the clients and had not written them. It saw each once, and listed them as leads.

| Input | It was read as | Now |
|---|---|---|
| `#REF!`, `#VALUE!`, `<nil>` or `[NULL]` as an id in CSV | One listener, or one event, for all such rows | `invalid`, as other nulls are |
| `1.5E+7` or `1.2345678901234568e17` as a key | Another key | `invalid`, as the same with two digits or a capital was |
| `Simon &amp; Garfunkel` in a catalogue | Two artists | One, spelt as given |
| `withdrawn` in a whole catalogue | Nothing, so the record was stored | The record is left out. |

**Cause.** The first two are lists of spellings, which can never be whole. The others were not thought of.

**Tests.** The new cases of `MisleadingInputTest` and `CatalogueImportTest` failed before.
