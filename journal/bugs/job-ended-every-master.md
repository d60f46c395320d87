# One durable job ended every master

**Who found it.** An independent model-run stress test at 39e6f95.

**How it showed.** A job of 0.6 MB read a `WITH` query with an `IN` list of 100,000 ids in 200 branches. Its master exited with
`OutOfMemoryError`. The next one adopted the job and exited too, also after a restart of the cluster.

**Cause.** The planner copied the list for each reference and never checked the heap. Nothing recorded that the run had caused the exit.

**Fix.**
- `PlanningGuard` counts expressions and checks the heap in the parser, the converters and the optimizer (53200).
- `JobPlan` measures the encoded plan before it is sent or stored. Nodes share a large constant, but the encoding repeats it, which also
  ended a master. The same check gives 54001, not XX000, for a plan beyond the codec's depth. It costs one more encoding of each plan, without its splits.
- `RunHeapMonitor` covers code without a check. Every 50 ms it reads what each run's thread has allocated. If the heap is nearly full, it logs the
  failure of the run that allocates most, so an exit that follows is not repeated.

Counting the masters that a run has lost was rejected: two exits already end the quorum, and ordinary crashes would fail jobs. A master
cannot report after the error, as a worker does, because it exits at once so that no thread of the log continues in an unknown state.
The monitor misses an unchecked allocation that exhausts the heap between two samples, or one on another thread.

**Test.** `MasterLimitsTest.jobThatExpandsBeyondTheHeapFailsAlone` and `planThatCannotBeEncodedIsRefused`; `RunHeapMonitorTest`.
