# A query of a compacted topic lost the keys that were updated meanwhile

**Who found it.** An independent model-run test of open suspicions at 5caccb41.

**How it showed.** A job copied 40 of 100 keys after the loss of its worker, although no key was ever deleted.

**Cause.** The plan fixes the end offsets, and compaction had removed records before them in favour of later ones. The scan took every gap for normal.

**Fix.** After a gap, the scan of a source with a primary key continues to the partition's current end, until a range has no gap. Failing was
rejected: Kafka does not tell how far it has compacted, so most queries of a busy topic would fail. One task now reads a whole partition of such a
source. It fails at a gap once it has lasted longer than `delete.retention.ms`.

**Test.** `CompactedTopicTest.queryReadsUpdateThatReplacedPlannedRecord`.
