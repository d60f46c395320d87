# An event with an older Avro schema had NULL for a field with a default

**Who found it.** A model-run review of the documented defaults of 75268793.

**How it showed.** A column that a later schema had added with a default, or renamed with an alias, was NULL for earlier events.

**Cause.** Only the writer's schema was read.

**Fix.** `AvroEvolution` takes the defaults and aliases from the subject's latest schema, for records at any depth. A default passes through the same decoder, so its logical type applies. Each new schema id costs a reader two more requests.

**Test.** `SchemaRegistryTest.olderAvroSchemaGetsTheDefaultsAndNamesOfTheLatest`.
