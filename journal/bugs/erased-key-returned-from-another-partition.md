# An erased, deleted primary key returned from another partition

**Who found it.** The model-run [test of change sources](../change-source-test.md) that added the erasure.

**How it showed.** After an erasure, a view applied a record of a deleted key in another partition although its timestamp preceded the deletion's. `SELECT` did not.

**Cause.** The erasure removed the deletion, which was all that could supersede the record. Without the key, no exact decision is possible.

| Option | Problem |
| --- | --- |
| Keep the key's 40-bit hash | It confirms a guessed key |
| Order partitions by the running maximum of their timestamps | One future timestamp affects all later records, and compaction changes the order |
| Reject every unknown key that precedes the latest erased change | Producers with different clocks would lose ordinary inserts just after an erasure |
| **The same, for each partition and each of 1,024 buckets of keys** | An old record of another key in that bucket is rejected too |

**Fix.** `ErasedChanges` keeps those timestamps. A change that one of them can supersede goes to the error table, unless it is later than its key's stored row.

**Backdated records.** A large erasure fills most buckets. In an independent model-run test with 5,000 erased keys in 2 partitions, 904 of 1,000 new keys with one-hour-old timestamps were rejected.
No rule is exact for all topics: one that told a new key from an erased one would also confirm a guessed key. The rule for Kafka's default partitioners, and fingerprints under the node secret, are in [its entry](erasure-rejected-backdated-records-of-new-keys.md).

**Test.** `DeletedKeyErasureTest`.
