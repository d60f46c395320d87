# `DROP SINK` discarded committed messages, also after `PAUSE JOB`

**Who found it.** An independent model-run test of the Kafka connectors at 5caccb41.

**How it showed.** A sink had committed 300,000 events. After `PAUSE JOB` and `DROP SINK`, its topic had at most 4,096.

**Cause.** `PAUSE JOB` returns before the publication ends, and the drop removed the outbox with only a notice.

**Fix.** A drop, also by `CASCADE`, waits for the publication outside the staged change (`PublicationWait`), and otherwise fails with 55000.
`DROP SINK ... FORCE` discards the messages. A drop now takes up to a minute, and a sink that keeps receiving events must be paused first.

**Test.** `KafkaSinkLifecycleTest.dropWaitsForThePublicationOfCommittedMessages` and `dropDiscardsUnpublishedMessagesOnlyIfItIsForced`.
