# A Protobuf map of a registered descriptor was an array

**Who found it.** An independent model-run test of connectors at 5caccb41.

**How it showed.** Every event of a `MAP` column was invalid, and a `JSONB` column had an array of pairs.

**Cause.** The registry prints such a map as a repeated message with `option map_entry = true`, and `ProtoFiles` dropped all options.

**Fix.** It keeps that option. The entry's fields are found by name, in any order.

That fix made every event invalid for a column of the type `ROW(key, value)[]`, as an independent model-run test at ea623adf showed. Such a column now reads a map's entries.

**Test.** `SchemaRegistryTest.protobufHasMapsOfDescriptorsAndBuiltInImports`.
