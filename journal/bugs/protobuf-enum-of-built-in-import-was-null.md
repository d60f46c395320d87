# A Protobuf enum of a built-in import was NULL

**Who found it.** An independent model-run test of connectors at 5caccb41.

**How it showed.** A `google.type.DayOfWeek` was NULL, and a repeated one invalidated its event although no column read it.

**Cause.** The registry lists no reference for 16 `google/type` files, of which 4 were known. Any other type became a placeholder message, for which a varint is an unknown field.

**Fix.** `BuiltInImports` has all 16. A declared field of a type that stays unknown invalidates its event, also if it is absent and can be an enum's default.

**Test.** `SchemaRegistryTest.protobufHasMapsOfDescriptorsAndBuiltInImports`.
