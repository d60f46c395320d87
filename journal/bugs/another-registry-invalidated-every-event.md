# Another schema registry invalidated every event

**Who found it.** An independent model-run test of earlier leads at 5caccb41.

**How it showed.** While the registry's address led to another working registry, a sink moved all 100 events to its error table, and `SELECT` counted 0.

**Cause.** Any registry with a subject could declare a schema id unknown.

**Fix.** The registry must also return the reader's latest schema unchanged. Otherwise the job restarts and `SELECT` fails. At first, a subject of the topic sufficed for a reader without a schema.

**A similar registry.** One with a subject of the same topic, or with one of its ids, passed that check. Damage does not repeat an id, so a second value with the same unknown id now stalls the readers too, as does an id whose schema has changed.
`SchemaHistory` keeps both facts for the life of a worker. After its wait for the registry's replicas, a reader fetches again, so that it sees the second record before it rejects the first. The first version gave a new id in that second fetch no wait, as an independent model-run review found (`eachNewSchemaWaitsForTheReplicasOfTheRegistry`).

**A new reader.** The first failure restarts the job, and the new reader had no latest schema, so a subject of the topic sufficed. `SchemaHistory` now keeps the latest id too. The registry must return its schema unchanged before an id counts as unknown,
and must not return another one before a new id is accepted.

**A restarted worker.** It had nothing to compare, so it decoded events with a wrong registry's schema. An output's offsets now have a fingerprint of its 16 highest schema ids, and a new reader loads the highest before any other.
A digest of the text was rejected, because an upgraded registry can print a schema differently. The fingerprint hashes the parsed fields: Avro's Parsing Canonical Form with the logical types and scales, or the names, numbers, types and enums of Protobuf.
The first version lacked the logical types, so an independent model-run test got 100.00 for 1.00. `SKIP MISSING OFFSETS` removes them.

A subject of the topic no longer confirms a registry, because a staging registry has it too. A damaged record that was alone in its partition then stopped a new view, as that test showed.
So a reader without a schema also tries the ids of each partition's first records. If the registry has none of them, the reader stops until a valid record arrives or the source has `on_unsupported_change = 'skip'`.

**A first reader.** A query or a new output on a restarted worker accepted any schema. It now gets the fingerprints of the source's outputs. For a source without one, a master records the schemas of the topic's first records,
in the background, at the creation or a query. Masters do not parse schemas, so that is a digest of the text without white space and member order, and a reader accepts either hash.
A registry that is wrong from the start stays undetectable: a record has only the id, and its bytes can be valid under both schemas.
Comparing the id's subjects with the topic would refuse mirrored topics and `RecordNameStrategy`, and accept a staging registry. The test is `firstReadersOfAWorkerCompareTheRegistryWithTheSource`.

**Cost.** Stored offsets have one more component, from cluster version 5, and a reader sends one more request.

**Test.** `SchemaRegistryTest.registryWithoutSchemasOfTheTopicInvalidatesNoRecord`, `repeatedUnknownIdStallsUntilTheRegistryHasIt`, `anotherSchemaWithAKnownIdFailsTheQuery`, `newReaderComparesTheRegistryWithAnEarlierSchema`,
`anotherRegistryWithTheSubjectOfTheTopicInvalidatesNoRecord`, `recordThatTheReaderOmitsConfirmsTheRegistry` and `restartedWorkerComparesTheRegistryWithTheCheckpoint`; `SchemaFingerprintTest`.
