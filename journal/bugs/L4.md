# L4: sound Protobuf records were invalid

**Found by** a model that tested the clients and connectors, and had not written them.

**How it showed.** A filled `Any` or an odd Timestamp that nobody read, a map spelled as an entry type, a proto2 default, or a map before a nested
type made a record `invalid`.

**Cause.** The whole message was printed as JSON. The descriptors dropped options and defaults, and numbered nested types in only one of the two ways
that producers do.

**Fix.** `ProtoPruner` cuts the bytes down to the wanted paths before the library parses them, and Avro skips the rest likewise. Descriptors keep
`map_entry` and defaults. A nested index is tried under both numberings, and the one that fits is taken.

**Cost.** A record that fits two types and reads differently as each used to be read by the text's numbering. It now stops the connector or is stored
as refused, as nothing in it tells which was meant.

**Tests.** `RegistryRecordsTest`.
