# After compaction, a tombstone deleted a row that had moved to another record key

**Who found it.** A model-run review of the [fix for mirrors](debezium-row-vanished-when-its-record-key-changed.md). No release had that fix.

**How it showed.** A source lacked a row whose record key had changed, once compaction had left only the tombstone of the old key. No mirror was needed: a delay between an envelope's `ts_ms` and its record sufficed.

**Cause.** With `CreateTime`, the insertion under the new key had the time of its envelope, and the tombstone the later time of its record.

**Fix.** That tombstone counts as a minute older, as it already did with `LogAppendTime`.

**Cost.** If a topic gains partitions, and a row is deleted in a new one within a minute of its last change in an old one, a reader that finds only the tombstone keeps the row.

**The estimate needs an option.** With several partitions, such a tombstone fails its readers unless the source has `tombstone_order = 'estimated'`, or a reader continues exactly at it.
With the option, a delay of over a minute still deletes the moved row. No rule is always right. With one record key, a row in one partition and a later tombstone in another, the row was either deleted after the topic grew,
or inserted again after it grew while a mirror lagged in the tombstone's partition. Both give the same records if the partitioner is unknown.

Other rules were tried in a model, not in the product. It enumerated the compacted logs of up to 5 operations on one row with 3 record keys, in 2 partitions that can grow to 3.
Changes were 1,000 s apart, and a mirror delayed one partition by 5,000 s. The table has the share of wrong results.

| Rule for a tombstone without its deletion | Mirror | Growth | Both |
| --- | --- | --- | --- |
| **It counts as a minute older** | 15.7% | 0 | 19.9% |
| It affects only its partition | 0 | 6.8% | 6.8% |
| It deletes only rows of its record key, among the last changes of the partitions | 0 | 1.2% | 2.4% |
| The same, with the last change of each record key in each partition | 0 | 0 | 2.6% |

The second and third rules restore deleted rows in topics that are right now. The last one is the remaining fix. It is no total order, so it needs another plan,
and a stored change for each record key in `KeyedUpsert` and in erasures. That was not built.

**Test.** `ChangeSourceTest.rowOutlastsTheTombstoneOfItsEarlierRecordKey`.
