# Standard logical types invalidated their events

**Who found it.** An independent model-run test of connectors at 5caccb41.

**How it showed.** Each event with Avro's `duration` or `big-decimal`, `google.type.Decimal`, or Kafka Connect's map with other keys than strings was invalid.

**Cause.** Their conversions were missing.

**Fix.** `LogicalTypes`, `WellKnownTypes` and `MessageJson` have them.

**Test.** `SchemaRegistryTest.avroValuesArriveExactly` and `protobufHasMapsOfDescriptorsAndBuiltInImports`.
