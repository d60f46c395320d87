# After an erasure, a view rejected backdated records of new keys

**Who found it.** A model-run test of [the erasure of deleted keys](erased-key-returned-from-another-partition.md), and again an independent one at 5caccb41.

**How it showed.** After 5,000 erased keys in 2 partitions, a view had 104 of 1,000 new keys with timestamps that were an hour old. The rest were error rows.

**Cause.** An erased change of any key of the same bucket, in another partition, could supersede them. More hash bits would identify the erased keys.

**Fix.** The hidden column `$partitioning` records that a change is in its key's default partition, with a hash of the partition count and of the key's format: `1` and `{"id":1}` are one primary key with two default partitions.
Two changes that agree in it can have one key only in one partition, so neither needs a rejection.

An earlier attempt added the column to every plan, and was reverted because it changed stored state. Now only a source that is created with cluster version 5 has it, by an internal option, so stored plans and state keep their layout.
With `$position`, it adds 16 bytes before compression to each stored change, and two hashes of each record key.

**Fingerprints.** That left earlier sources, other partitioners and key types, and topics that had gained partitions. Only the key's identity tells a new key from an erased one, so `ErasedChanges` now keeps an HMAC of the key's hash
under the node secret, in a store of its own, from cluster version 5. The state files and backups alone confirm no guessed key; with the node secret they do.

| Rejected option | Problem |
| --- | --- |
| The hash without a secret | Anyone with the files could enumerate integer keys |
| Assuming that any partitioner is a function of the key | A deleted row would silently return from a producer that sets partitions itself |
| Storing the deletion's offset, and reading it from Kafka | The keyed operator would block on Kafka for each backdated record |

**Still open.** The fingerprints are in memory, and are written again at each restore, so a bucket keeps at most 256: about 12 MB for a view. Earlier changes, those that were erased before version 5, and all after a change of the node secret
have only the rule for default partitioners. `DeletedKeyErasureTest.acceptsOlderChangesOfNewKeysWithoutFingerprints` is expected to fail.

Without the secret, no fix is possible: whatever told an erased key from a new one would also confirm a guessed key. The limit of 256 could be lifted by looking fingerprints up in their store, which is not implemented.
An erasure would have to write them in steps, and a rescale copy those of each bucket that a new key group divides.

**Test.** `KeyPartitioningTest`, `DeletedKeyErasureTest` and `ErasureTest.acceptsBackdatedRecordsOfNewKeysAfterAnErasure`.
