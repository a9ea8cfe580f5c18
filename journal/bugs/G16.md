# G16: two kinds of sound schema stopped the connector

**Found by** a model that tested the release and had not written it.

**Cause.** Python's and .NET's producers register a Protobuf schema as Base64 of its descriptor, which Apicurio serves back as it is; only text was read. Confluent's registry serves a soft-deleted reference only with `?deleted=true`.

**Fix.** Both are read. Apicurio gives 404 for a deleted reference either way, and the record is then refused as before.

**Tests.** `RegistryRecordsTest.aProtobufSchemaMayBeBase64OfItsDescriptor` and `aReferenceThatWasSoftDeletedIsStillRead`, against a mock.
