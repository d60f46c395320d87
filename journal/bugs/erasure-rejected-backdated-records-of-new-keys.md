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

**Large erasures.** At first the fingerprints were in memory, at most 256 in a bucket, so the bug returned beyond about 200,000 erased keys: after 270,000, a test lost backdated new keys again.
Now `ErasedChangeStore` sorts them by bucket and fingerprint, and a key is looked up there. Memory has only the latest timestamp of each bucket, origin and secret, so a record with a current timestamp reads nothing.
An erasure writes the fingerprints whenever their buffer is full. They cover 64 bits of the key's hash instead of 40, with which one in 100,000 backdated keys would have matched one of 10 million erased ones.

The planned copying at each rescale proved unnecessary. A fingerprint is stored at both ends of its key group's part of the bucket, and a key group is wider than a bucket, so every later key group that overlaps that part contains an end.
On separate processes, a view erased 410,000 text keys and went through two rescales and a killed worker. It then had all backdated new keys, 440,000 rows, and rejected exactly the erased ones.
A restore converts the earlier fingerprints. Those that the limit had already dropped count as erased before version 5.

Cost: two state rows for each erased change, 128 bytes before compression, for the life of the view; each erasure rewrites them. A record that precedes its bucket's latest erased change reads a block of each run that covers its fingerprint.

**No fix is possible without the secret.** Changes that were erased before cluster version 5, and those of a replaced node secret, have only the rule for default partitioners.

- Before version 5, the erasure stored only the bucket, the partition and the timestamp. Erasing either of two keys of one bucket leaves identical state, yet a backdated record of the first must be rejected in one case and applied in the other.
  Kafka cannot settle it: compaction or retention removes the tombstone, which is the purpose of the erasure.
- After a change of the secret, the cluster has the state files and a new secret that is independent of the old one. Anyone with a backup can choose a new secret too, so a procedure that told an erased key from a new one
  would confirm guessed keys from the backup alone. The fingerprints stay stored, and apply again if the old secret returns.

At first such a record went to the error table, so a running view silently lacked its row. Now the view fails with 55000, and names its rebuild (`failsAtOlderChangesOfNewKeysWithoutFingerprints`).

**Test.** `KeyPartitioningTest`, `DeletedKeyErasureTest` and `ErasureTest.acceptsBackdatedRecordsOfNewKeysAfterAnErasure`.
