# `DROP SINK` discarded pending rows and committed messages

**Who found it.** A model-run review of the documented defaults of 75268793.

**How it showed.** A sink with `allowed_lateness` lost the rows that were not final. A running Kafka sink lost the messages of the checkpoints during the drop's wait, and could not be resumed.

**Cause.** The first had only a notice. For the second, no wait can catch up with a sink that keeps committing.

**Fix.** A sink's rows wait only in time filters, so the drop is 55000 while the log has a state file of one. Refusing every sink with state was rejected: a join or `DISTINCT` has written all its rows.
A Kafka sink is paused in a separate commit, and resumed if the drop does not commit. The pause has its own error text, so a rollback does not undo another session's `PAUSE JOB`.
Publishing after the drop would need no pause, but a failed publication would then have no owner.

**Test.** `AllowedLatenessTest.dropOfASinkWithPendingRowsNeedsForce` and `KafkaSinkLifecycleTest.dropPausesARunningSinkUntilItsTransactionEnds`.
