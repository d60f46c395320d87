# Work in one quantum ignores cancellation and stops the streams

**Who found it.** The project's own record. An independent model-run test of overload reproduced it at 39e6f95.

**How it showed.** `a && b` on arrays of 300,000 integers, or `array_agg` of 12 million rows with an array as its sort key, kept
the execution threads for minutes after the cancellation. No checkpoint completed.

**Cause.** Tasks are cancelled between quanta. Array and JSON containment compared all pairs of elements in one call, and
`BatchSorter` sorted nested keys in one step.

**Fix.** Large arrays use a binary search, the scalars of a JSON array use a hash set, and nested keys are merge-sorted in steps
of 16,384 rows.

Some calls remain quadratic: `@>` on JSON arrays of containers, `LIKE`, substring search, trimming, splitting, regular expressions and JSON
paths. Their loops call `CancellationCheck`, which the scheduler binds for each quantum. A call that nobody cancels would still hold its
thread, so a monitor finds each quantum that has used 1 s of CPU time, and lets a further thread take its place. That needs no check in the
slow code. The further threads stay idle afterwards, because their compression contexts hold native memory that only `close` frees. The costs
are one scoped value for each quantum, and more runnable threads than cores during such a call. Neither was measured.

**Test.** `WorkerLimitsTest.comparesLargeArrays` and `cancellationEndsComparisonOfJsonObjects`, `BatchSorterTest.sortsArrayKeysInSteps`,
`CpuSchedulerTest.streamTaskRunsDuringLongQuantum` and `PlanningCancellationTest.statementTimeoutEndsConstantCall`.
