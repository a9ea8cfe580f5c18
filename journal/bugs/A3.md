# A3: an Avro decimal id was counted under its Base64

**Found by** a model that tested the clients and connectors, and had not written them.

**How it showed.** The track 12345 read 0, and `MDk=` had its plays. Bad UTF-8 in a proto2 key was replaced in silence.

**Cause.** Logical types of bytes were ignored, and proto2 does not check its strings.

**Fix.** A decimal is its number, and a whole one its digits at any scale. A wanted Protobuf string must be valid UTF-8.

**Cost.** Keys and users that were counted under Base64 change their spelling at the upgrade.

**Tests.** `RegistryRecordsTest`: `anAvroDecimalIsItsDigits` and `proto2HasItsDefaultsAndRefusesBrokenText`.
