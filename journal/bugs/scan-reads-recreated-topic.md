# A retried scan read a recreated topic at the old offsets

**Who found it.** An independent model-run test of the core at 39e6f95.

**How it showed.** A job that copied a source lost its worker, and the topic was created again. The job succeeded with the first
events of the new topic.

**Cause.** A split had offsets, but no topic id.

**Fix.** `Split.Kafka` has the topic id, and the reader fails with 55000 if it differs. The stored plans of earlier releases
lack it, and run without the check. A scan still does not detect a log that is truncated and written again between planning and
reading.

**Test.** `StreamIsolationTest.failsScanOfATopicThatWasCreatedAgainAfterPlanning`.
