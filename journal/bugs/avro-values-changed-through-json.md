# Avro values changed on their way through JSON

**Who found it.** An independent model-run test of connectors at 5caccb41.

**How it showed.** The float 123456792 was 123456790 in a `BIGINT` column. A record in `JSONB` had a member for each alias. Bytes in a `TEXT` column were hexadecimal, and a proto2 default with octal escapes was garbled.

**Cause.** The conversion ignored the column's type, and the `.proto` parser returns an escaped byte as a character.

**Fix.** A float is widened for a `DOUBLE PRECISION` column, and a whole number is written exactly. Aliases apply only to rows. `TEXT` reads bytes as UTF-8, except from Debezium, and other bytes are invalid. The parser gets one character for each byte.

**Test.** `SchemaRegistryTest.avroValuesArriveExactly` and `protobufHasMapsOfDescriptorsAndBuiltInImports`.
