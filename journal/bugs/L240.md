# L240: a `required` Protobuf field made sound records invalid

**Found by** a model that tested the clients and connectors, and had not written them. The twins were found by reading.

**How it showed.** Of 400 sound records, the 200 whose proto2 schema was registered as Base64 were refused for lacking a field that they had. The connector committed past them.

**Cause.** Unread fields are cut out before a message is parsed, and the parser then missed the required ones. A schema's text lost that label on its way to a descriptor, but Base64 was linked as it came.

**Twins,** each seen in a unit test on the old code. All concern an enum from an import that the registry lacks. In a schema's text, an unread field with a default of that enum made every record invalid.
A *needed* field of it was invalid in text, and in Base64 was counted under a made-up name, `UNKNOWN_ENUM_VALUE_Region_0`.

**Wrong guesses.** Unread enums and custom options in Base64 were expected to spoil a schema, and did not. Nor did four odd Avro schemas. Those cases stay in the test.

**Fix.** Both forms go through `ProtoLinker`, which requires no field, and drops the defaults of unknown types. A needed field of an unknown type stops the connector, as a missing schema does.

**Cost.** A schema is linked twice, once in a run.

**Tests.** `RegistryRecordsTest.whatIsNotWantedOfADescriptorCannotSpoilItsRecords` and the three after it.
