# The warm-up test lost its segments

**Who found it.** A model run of the fast tests on a busy machine, after 5caccb41.

**How it showed.** `WarmUpTest` failed once with "segment warm-up/... has no readable copy", when its run took 13 s.

**Cause.** The test was wrong. It warms up a worker that has already registered, so the periodic collection of ended jobs deleted the segments. A real worker warms up before it registers.

**Fix.** The test's master reports the job as live. The assertions are unchanged.

**Test.** `WarmUpTest.runsEveryKindOfPlanAndLeavesNothingBehind`.
