# A Kafka sink published the rows of a view out of order after a pause

**Who found it.** An independent model-run test of the life cycle of streams at 5caccb41.

**How it showed.** After `RESUME JOB`, the versions of one key arrived as 0, 2, 4, 6, 1, 3, 5, 7.

**Cause.** The workers divided the files that the sink had missed, and the checkpoint concatenated their results in the order of their acknowledgements.

**Fix.** One task scans the files, and sorts the rows by their Iceberg row id, which a compaction keeps. That applies to each Kafka sink and view that only appends the rows of an appending view. Its first scan, and the scan after a pause, therefore use one core and can spill.

**Test.** `KafkaSinkTest.keepsTheOrderOfTheRowsThatAViewHasAppended`.
