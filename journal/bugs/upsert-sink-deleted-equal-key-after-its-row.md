# An upsert sink deleted a key after publishing its row under an equal key

**Who found it.** An independent model-run test of reports at 5caccb41.

**How it showed.** When a `NUMERIC` key changed from 7 to 7.0, an upsert source of the topic lost the row.

**Cause.** The sink compared keys by their JSON text, so it published the new spelling, and then a tombstone of the old one.

**Fix.** A new upsert sink normalizes numbers, intervals and `JSONB` in its key. An existing sink keeps its keys, because the topic has them: a new spelling would leave each old one without a tombstone.
From cluster version 5, every sink publishes a checkpoint's tombstones before its rows, so the new spelling's row is last. Each stored batch records its order, because a publisher continues one by a count of messages.

**Test.** `KafkaSinkTest.givesEqualUpsertKeysTheSameText` and `publishesTheTombstonesOfACheckpointFirst`.
