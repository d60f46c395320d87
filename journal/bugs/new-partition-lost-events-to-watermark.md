# The events of a new partition were late

**Who found it.** An independent model-run test of a data engineer's workflows at 5caccb41, once. A script then showed it in 4 of 5 additions.

**How it showed.** A partition was added just before a backlog of ordered events. Nearly all of its events were "later than allowed_lateness".

**Cause.** A worker discovers a partition after up to a second, and the known ones advanced the watermark meanwhile.

**Fix.** Each worker reports how many partitions it knows. Before a checkpoint advances the watermark of an output with `allowed_lateness`, the master asks Kafka, and holds the watermark if there are more or no answer comes in a second.
That costs one request per source and such checkpoint. Delaying the watermark until the workers' next refresh would have delayed every final row.

**Test.** `CheckpointCoordinatorTest.watermarkWaitsUntilTheWorkersKnowAllPartitions`.
