# Figures and states of jobs, nodes and streams are wrong

**Who found it.** An independent model-run test of the web UI at 39e6f95.

**How it showed.** A cancelled job lost the CPU time of its running tasks. A failed run of a durable `SELECT` counted as two jobs.
A worker that was killed during its drain showed as `drained`. A recreated topic gave a negative backlog. `PAUSE JOB schema.view`
was a syntax error. Also, all running stages of a failed job show as `failed`, the hourly failure count has only a durable job's
latest run, a run's error can appear above an earlier run's stages, and the filter for scheduled jobs omits those that have run.

**Cause.** By reading: only the reports of ended attempts reach a running job's counters; a run registers its query as a second
job; a worker does not report the end of its drain; end offsets are not compared by topic id; and the parser took one identifier.

**Fix.** `PAUSE JOB` and `RESUME JOB` take a qualified name, and a worker reports the end of its drain with a new message. Heartbeats
carry the counters of running tasks, which count if their job fails or is cancelled. The queries of a run are reported as that run. Only
the stage whose task ended the job is `failed`. The job page reads `system.job_runs` for its failure count and for the run whose stages
it shows, and a scheduled job has `next due at ...` as its `queue_reason`.

**Test.** `SourceFaultTest.pausesAndResumesViewByQualifiedName` and
`WorkerLimitsTest.workerThatIsKilledWhileItDrainsIsNotDrained`. Also `cancelledJobKeepsCpuTimeOfItsTasks`,
`failedRunCountsAsOneJob` and `onlyTheStageWithTheErrorIsFailed` of `WorkerLimitsTest`, `HttpEndpointsTest.jobPageDescribesAllRunsOfScheduledJob`
and `SourceFaultTest.recreatedTopicHasNoNegativeBacklog`.
