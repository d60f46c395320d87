# An old Avro event read a default instead of its value

**Who found it.** An independent model-run test of the unreleased defaults.

**How it showed.** `{Weight: 5}` read 0 after a schema with `weight` and the default 0 was registered. After the renames `a`, `b`, `c`, the event `{a: 5}` had `c = 0`.
A view kept NULL for a field that a later schema added with a default, while a query of the source had the default.

**Cause.** The writer's schema was compared only with the latest one, by exact names, and only when a reader met a new id.

**Fix.** `AvroEvolution` follows each field through all versions, and a default never fills a column that the message fills. A view whose earlier events change [stops](../avro-evolution.md).

**Test.** `SchemaRegistryTest.avroFieldKeepsItsValueUnderAllOfItsNames` and `viewStopsIfALaterAvroSchemaChangesTheEventsThatItHasRead`.
