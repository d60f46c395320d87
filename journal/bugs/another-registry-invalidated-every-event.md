# Another schema registry invalidated every event

**Who found it.** An independent model-run test of earlier leads at 5caccb41.

**How it showed.** While the registry's address led to another working registry, a sink moved all 100 events to its error table, and `SELECT` counted 0.

**Cause.** Any registry with a subject could declare a schema id unknown.

**Fix.** The registry must also return the reader's latest schema unchanged or, if the reader has none, list a subject of the topic. Otherwise the job restarts and `SELECT` fails.
So a damaged first record of a topic without such a subject stalls its outputs, until a valid one is fetched with it or the source has `on_unsupported_change = 'skip'`.

**A similar registry.** One with a subject of the same topic, or with one of its ids, passed that check. Damage does not repeat an id, so a second value with the same unknown id now stalls the readers too, as does an id whose schema has changed.
`SchemaHistory` keeps both facts for the life of a worker. After its wait for the registry's replicas, a reader fetches again, so that it sees the second record before it rejects the first. The first version gave a new id in that second fetch no wait, as an independent model-run review found (`eachNewSchemaWaitsForTheReplicasOfTheRegistry`).

**A new reader.** The first failure restarts the job, and the new reader had no latest schema, so a subject of the topic sufficed. `SchemaHistory` now keeps the latest id too. The registry must return its schema unchanged before an id counts as unknown,
and must not return another one before a new id is accepted.

**Still open.** A worker that has read no schema of the topic since its start has nothing to compare. A record that is the only one with its id for 5 s then has the same bytes and replies as a damaged one, and stalling on it would let one damaged record stop its job.
Storing a digest in the checkpoint was rejected: nothing guarantees that a registry prints a schema with the same text after its upgrade, and no restart would then end the stall.
Comparing the id's subjects with the topic would refuse mirrored topics and `RecordNameStrategy`.

**Test.** `SchemaRegistryTest.registryWithoutSchemasOfTheTopicInvalidatesNoRecord`, `repeatedUnknownIdStallsUntilTheRegistryHasIt`, `anotherSchemaWithAKnownIdFailsTheQuery` and `newReaderComparesTheRegistryWithAnEarlierSchema`.
