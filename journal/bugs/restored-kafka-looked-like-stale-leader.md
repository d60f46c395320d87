# A restored Kafka cluster was taken for a stale leader

**Who found it.** An independent model-run test of streams at a commit with the first fix for stale leaders.

**How it showed.** After a broker returned with an older disk, a view stayed `running` without an event. Once the leader epoch had caught up, it
skipped 100 events.

**Cause.** Every leader with an older epoch than the position's counted as stale, without a limit.

**Fix.** If the replicas confirm the older epoch repeatedly, the output fails with 55000. `SKIP MISSING OFFSETS` continues at the first record of the
current epoch, which follows the restore.

**Test.** `StreamOffsetsTest.sinkFailsAfterRestoreOfKafkaAndSkipsToCurrentEpoch`.
