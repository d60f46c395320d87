# The iterations of a recursive query read different states of a compacted source

**Who found it.** A model-run review of the [scan that extends to the partition's end](query-lost-keys-to-compaction.md).

**How it showed.** Two iterations counted different rows of one source with a primary key, while a producer appended to its compacted topic. A subquery in `LIMIT` differed from its query likewise.

**Cause.** Each iteration is a job of its own, and each job's scan extended to the end that it found.

**Fix.** Before the first such job, `KeyedSourceRanges` runs one extending scan, which returns the last offset and the row count of each partition. All later scans of the statement read exactly those ranges.
Compaction only removes records, so an equal count proves equal rows. A lower one is 40001.

| Rejected option | Problem |
| --- | --- |
| The source's rows as constants of the plan | They are limited to a million values, and each iteration would plan them |
| Failing if a scan extends | Nearly every scan of a busy compacted topic extends |
| Fixed ends without a count | A key whose record is compacted between two iterations would vanish |

**Cost.** Such a statement scans the source once more, and fails if Kafka compacts its ranges while it runs.

**Test.** `CompactedTopicTest.iterationsOfARecursiveQueryReadTheSameRecords`, `subqueryInLimitReadsTheRecordsOfItsQuery` and `recursiveQueryFailsIfItsRecordsAreCompacted`.
