# A tombstone that was read without its deletion restored the row

**Who found it.** An independent model-run review of 2d6b2834. No release had it.

**How it showed.** A topic with `LogAppendTime` gained a partition, in which Debezium deleted a row that was under a minute old. After a restart between the deletion and its tombstone, the view had the row again. So had `SELECT` after compaction.

**Cause.** Such a tombstone counted as a minute older than its record, for [rows that move to another record key](debezium-row-vanished-when-its-record-key-changed.md), and replaced the stored deletion by its offset.

**Fix.** Only a record key with a field outside the primary key can move, so no other is backdated. The tombstone also has its own rank in the hidden timestamp, and a view keeps its stored deletion instead.
Starting each reader one record earlier was rejected, because Kafka can have deleted that record. Each Debezium record now decodes its key twice.

**Limit.** With such a key, a row that is deleted in a new partition within a minute of its last change returns for a reader that finds only the tombstone. Its records equal those of a row that has moved, except for the old record key, which no change stores.

**Test.** `ChangeSourceTest.tombstoneThatIsReadWithoutItsDeletionRestoresNoRow`.
