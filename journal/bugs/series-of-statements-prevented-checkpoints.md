# A series of statements prevented all checkpoints of a job

**Who found it.** An independent model-run test of the core at 03cb1ed1.

**How it showed.** While a script created two views of a source per second, a running view of that source showed no new event for 46 s. On an overloaded cluster, one statement per 8 s sufficed.

**Cause.** Each such statement ends the job's epoch, and the next epoch needs over a second for its first checkpoint.

**Fix.** `RestartThrottle` counts from the first statement after a checkpoint. After 10 s and at least two statements without one, the next statement waits for a checkpoint before its commit.
The wait ends after 15 s, because the job can be stalled for another reason, which the statement may remove. Waiting before every statement would cost a script over a second for each view.

**Cost.** Such a script pauses for one checkpoint every 10 s. Each master counts only its own statements, and a first checkpoint that takes longer than both periods can still be prevented.

**Test.** `RestartThrottleTest`.
