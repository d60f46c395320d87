# Another schema registry invalidated every event

**Who found it.** An independent model-run test of earlier leads at 5caccb41.

**How it showed.** While the registry's address led to another working registry, a sink moved all 100 events to its error table, and `SELECT` counted 0.

**Cause.** Any registry with a subject could declare a schema id unknown.

**Fix.** The registry must also return the reader's latest schema unchanged or, if the reader has none, list a subject of the topic. Otherwise the job restarts and `SELECT` fails.
So a damaged first record of a topic without such a subject stalls its outputs, until a valid one is fetched with it or the source has `on_unsupported_change = 'skip'`.

**Still open.** Another registry with a subject of the same topic, or with one of its schema ids, passes the check. Never trusting an unknown id would let one damaged record stop every job.

**Test.** `SchemaRegistryTest.registryWithoutSchemasOfTheTopicInvalidatesNoRecord`.
