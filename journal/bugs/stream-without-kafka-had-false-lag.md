# A view whose worker could not reach Kafka showed a small lag

**Who found it.** An independent model-run test of the web UI at 39e6f95.

**How it showed.** The backlog grew for 180 s, while the view was `running` with a lag below 2.4 s.

**Cause.** At each checkpoint, a worker gives the current time to each partition that it last saw exhausted.

**Fix.** Each master records when it first saw a partition end after an output's committed offset, and reports at least the time
since then (`BacklogAges`). This needs no new request. A restarted master starts that measurement again.

**Test.** `SourceFaultTest.lagGrowsWhileWorkerCannotFetch`.
