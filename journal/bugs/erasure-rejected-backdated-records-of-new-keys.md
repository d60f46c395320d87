# After an erasure, a view rejected backdated records of new keys

**Who found it.** A model-run test of [the erasure of deleted keys](erased-key-returned-from-another-partition.md), and again an independent one at 5caccb41.

**How it showed.** After 5,000 erased keys in 2 partitions, a view had 104 of 1,000 new keys with timestamps that were an hour old. The rest were error rows.

**Cause.** An erased change of any key of the same bucket, in another partition, could supersede them. More hash bits would identify the erased keys.

**Fix.** The hidden column `$partitioning` records that a change is in its key's default partition, with a hash of the partition count and of the key's format: `1` and `{"id":1}` are one primary key with two default partitions.
Two changes that agree in it can have one key only in one partition, so neither needs a rejection.

An earlier attempt added the column to every plan, and was reverted because it changed stored state. Now only a source that is created with cluster version 5 has it, by an internal option, so stored plans and state keep their layout.
With `$position`, it adds 16 bytes before compression to each stored change, and two hashes of each record key.

**Still open.** Earlier sources, other partitioners, and keys that are Protobuf or have other types than integers, text and UUIDs keep the rejection. `DeletedKeyErasureTest.acceptsOlderChangesOfNewKeys` is expected to fail for those.

**Test.** `KeyPartitioningTest`, `DeletedKeyErasureTest.acceptsOlderChangesOfNewKeysWithTheSamePartitioning` and `ErasureTest.acceptsBackdatedRecordsOfNewKeysAfterAnErasure`.
