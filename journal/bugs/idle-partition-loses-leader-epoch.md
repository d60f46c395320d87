# The truncation of an idle partition went undetected

**Who found it.** An independent model-run test of the assumptions about Kafka at 39e6f95.

**How it showed.** A partition was idle at a restart of the job, and was later truncated and written again. The sink skipped the
new records below its offset, without an error.

**Cause.** A poll also lists the partitions whose reply has no batch, without a leader epoch. That replaced the known epoch in
the checkpoint, so the next consumer did not validate the position. Startup offsets had no epoch at all, and a shared reader
validated only the lowest position of its outputs.

**Fix.** A position keeps its epoch while its offset is unchanged. `CREATE SOURCE` stores the epochs in the option
`startup_leader_epochs`. An output that is ahead of its shared reader compares its epoch with the records that it skips.

**Test.** `StreamIsolationTest.detectsTruncationOfAPartitionThatTheReaderHasNoRecordOf`.
