# The drop of a running Kafka sink was refused

**Who found it.** An independent model-run test of the new wait in `DROP SINK`, before its release. `RandomGraphTest` then failed once in a run of the whole suite.

**How it showed.** With 5 events per second, each of 14 drops of a healthy sink was 55000 after a few seconds. So was one `DROP MATERIALIZED VIEW ... CASCADE`.

**Cause.** The drop required an empty outbox, but a running sink commits new messages during the wait, and between the statement and its commit.

**Fix.** The drop waits for the messages that were committed before it. Later ones are discarded with a notice, as if the sink had been dropped a moment earlier, and the record
of the sink then refuses `startup_mode = 'resume'`. Pausing the sink from within the statement would keep them, but would outlast a rollback or a crash.

**Test.** `KafkaSinkLifecycleTest.dropOfARunningSinkWaitsOnlyForItsEarlierMessages`. Only the script that found the bug was run without the fix.
