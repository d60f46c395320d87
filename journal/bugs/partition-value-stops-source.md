# One event's partition value stopped all outputs of its source

**Who found it.** An independent model-run test of streams at 39e6f95.

**How it showed.** `-999.9` for `truncate(temperature, 100)` of a `NUMERIC(4, 1)`, or `24:00:00` for a `TIME` partition, failed
every checkpoint on the master. The least `INTEGER` failed the sink.

**Cause.** Partition values were computed outside the pipeline that isolates events. Two kinds of value were not checked until
Iceberg wrote the manifest, and the coordinator attributed that failure to no output.

**Fix.** `PartitionTransforms` refuses both kinds, also for `INSERT`. `SinkRowCheck` computes the partition values inside the
isolating pipeline, so a sink computes them twice. A failure to finish an output's files, or to prepare its table's commit, now
counts against that output.

**Test.** `StreamIsolationTest.rejectsEventWithAnInvalidPartitionValue`.
