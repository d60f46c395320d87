# A stalled follower made punctual events late

**Who found it.** A model-run test of a review's lead at 7144cd23.

**How it showed.** With `min.insync.replicas = 2`, the only follower of one partition was paused for 55 s. Its leader acknowledged each event (`acks=1`), and a view sent 144 of 652 to its error table.

**Cause.** A partition was idle once its reader had reached the high watermark. That offset stands still while a follower stalls, although the leader has later records.

**Fix.** The reader must have reached the end of the leader's log. A broker reports that to a request with Kafka's replica id for debugging, under the same permission. Final rows now wait for the replication.

**Test.** `EndOffsetMonitorTest`.
