# Another schema registry invalidated every event

**Who found it.** An independent model-run test of earlier leads at 5caccb41.

**How it showed.** While the registry's address led to another working registry, a sink moved all 100 events to its error table, and `SELECT` counted 0.

**Cause.** Any registry with a subject could declare a schema id unknown.

**Fix.** The registry must also return the reader's latest schema unchanged or, if the reader has none, list a subject of the topic. Otherwise the job restarts and `SELECT` fails.
So a damaged first record of a topic without such a subject stalls its outputs, until a valid one is fetched with it or the source has `on_unsupported_change = 'skip'`.

**A similar registry.** One with a subject of the same topic, or with one of its ids, passed that check. Damage does not repeat an id, so a second value with the same unknown id now stalls the readers too, as does an id whose schema has changed.
`SchemaHistory` keeps both facts for the life of a worker. After its wait for the registry's replicas, a reader fetches again, so that it sees the second record before it rejects the first. The first version gave a new id in that second fetch no wait, as an independent model-run review found (`eachNewSchemaWaitsForTheReplicasOfTheRegistry`).

**Still open.** A record that is the only one with its id for 5 s has the same bytes and replies as a damaged one, and stalling on it would let one damaged record stop its job. A worker that has never read an id cannot tell that its schema is another registry's.
Comparing the id's subjects with the topic would refuse mirrored topics and `RecordNameStrategy`.

**Test.** `SchemaRegistryTest.registryWithoutSchemasOfTheTopicInvalidatesNoRecord`, `repeatedUnknownIdStallsUntilTheRegistryHasIt` and `anotherSchemaWithAKnownIdFailsTheQuery`.
