# L240: a `required` Protobuf field made sound records invalid

**Found by** a model that tested the clients and connectors, and had not written them. The twins were found by reading.

**How it showed.** Of 400 sound records, the 200 whose proto2 schema was registered as Base64 were refused for lacking a field that they had. The connector committed past them.

**Cause.** Unread fields are cut out before a message is parsed, and the parser then missed the required ones. A schema's text lost that label on its way to a descriptor, but Base64 was linked as it came.

**Twins.** A whole schema was unreadable if an unread field had an enum from an import that the registry lacks (in Base64), or a default of such an enum (in both forms), or if it declared a custom option.
A *needed* field of such a type made its records invalid; it now stops the connector, as a missing schema does. Four odd Avro schemas showed no twin.

**Fix.** Both forms go through `ProtoLinker`, which requires no field, and drops extensions and the defaults of unknown types.

**Cost.** A schema is linked twice, once in a run.

**Tests.** `RegistryRecordsTest.whatIsNotWantedOfADescriptorCannotSpoilItsRecords` and the three after it.
