# An upgrade would have kept the wrong plans of views

**Who found it.** The review of the fixes for the planning of views.

**How it showed.** A view stores its plan, so the corrections of the planner reached only new views.

**Cause.** The rows and the state of such a view are already wrong, and a new plan has other stages.

**Fix.** At its start, a master plans each stored query again. `PlanDefects` compares what no join order changes: the looked-up tables, the joins before each condition on the clock, the checkpoint key, the window retention and the guards. A difference fails the output with the step that rebuilds it. A master repeats that until one start has followed the finalization.
The inputs get their recorded names for that, so a rename hides nothing. It misses the rows that an erasure has already duplicated.

**Test.** `ReplannedStreamTest.stopsExactlyTheOutputsWithWrongPlans`.

Of 107 views of 5caccb41 with ordinary queries, the check stopped 6 without need: the planner guards `% 10`, `/ 10` and `||`, which fail for no event. Those no longer count.
Each start also stopped an output again after `RESUME JOB`, so the log now records the first stop.

An independent model-run test of upgrades at 03cb1ed1 found wrong views that kept running because their query no longer planned: `ADD COLUMN` had made a name ambiguous, or a function was dropped.
That counted as no defect. A start before the finalization now stops such an output, also a correct one, which `RESUME JOB` continues. A failure of the warehouse during the check stops none.
The first version also stopped views of 20858241 that call a function by its internal name, which `UpgradedStreamTest` showed. It also stopped a valid view whose search path the check did not guess.
So only an ambiguous column or an undefined function counts, and only if no guessed path plans. The test is `InvalidStoredQueryTest`.
