# The planning of jobs stopped commits and checkpoints

**Who found it.** An independent model-run stress test at 39e6f95.

**How it showed.** With as many long recursive jobs as processors, no checkpoint completed for 60 s, and a one-row `INSERT` failed with 40003.

**Cause.** Runs were planned on virtual threads, which are not preempted. The log and the stream coordinators needed the same carrier threads.

**Fix.** An admitted run, and each periodic task, has a platform thread (`MasterThreads`). A queued run still waits on a virtual thread,
so the number of jobs does not determine the number of platform threads.

**Test.** `MasterLimitsTest.writesCommitWhileJobsArePlanned`.
