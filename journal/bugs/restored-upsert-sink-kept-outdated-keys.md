# After a restore, an upsert sink's topic kept withdrawn rows and lacked current ones

**Who found it.** An independent model-run test of a data engineer's workflows at 5caccb41.

**How it showed.** After `RESUME JOB ... SKIP MISSING OFFSETS`, the sink was running, but keys that had changed after the backup and back again stayed wrong in the topic.

**Cause.** The sink publishes differences from its own state, and the topic had the state of another history.

**Fix.** For a sink that retracts rows, the statement is 55000 and names a new topic as the way on; `FORCE` accepts the outdated keys. A repair in place
would have to compare the whole topic with a result that most sinks do not store.

**Test.** `KafkaSinkLifecycleTest.upsertSinkWithStateNeedsANewTopicAfterItLosesItsProgress`.
