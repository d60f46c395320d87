# Debezium's hexadecimal bytes were read as Base64

**Who found it.** An independent model-run test of connectors at 5caccb41.

**How it showed.** With `binary.handling.mode=hex`, `deadbeef` became `75e69d6de79f`.

**Cause.** Every string of a `BYTEA` column was Base64, and no schema tells the modes apart.

**Fix.** A string that can be hexadecimal stops the source's readers until `binary_handling_mode` is set, as an ambiguous decimal does.
Without a schema, that also stops at the Base64 of 1 in 256 random values of 3 bytes, and of 1 in 65,536 of 6 bytes.

**Test.** `ChangeSourceTest.hexadecimalBytesNeedTheirOption`.
