# Views kept a future date with which all nodes had started

**Who found it.** The model-run review of the fix for a downtime's delay of `now()`.

**How it showed.** After the clocks were corrected, a view with a condition on `now()` was `running`, and dropped or released new events by the wrong date. A second view of the same job inherited it.

**Cause.** A start with a future date looks like a downtime, and a time filter cannot go back.

| Option | Assessment |
| --- | --- |
| Follow the clock back | `time > now()` has deleted the rows that it would need, and a sink of `time < now()` has written them |
| Keep every passed row | Removes the bound on state that these conditions exist for |
| Wait 5 minutes before a long downtime counts | Every real one gives wrong rows meanwhile, and a wrong date can last longer |
| **Stop the output** | It takes no further event by the wrong time |

**Fix.** An output fails while its stored clock is over 5 minutes ahead of both the master and the workers' median. The error names the rebuild. It resumes by itself when the time arrives, which also covers a start with a past date.
A job's restored retention clock is ignored while it is that far ahead, so the second view starts at the right time.

**Test.** `CheckpointCoordinatorTest.timeFilterStopsWhileItsClockIsInTheFuture`.
