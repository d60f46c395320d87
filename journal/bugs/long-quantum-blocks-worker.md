# Work in one quantum ignores cancellation and stops the streams

**Who found it.** The project's own record. An independent model-run test of overload reproduced it at 39e6f95.

**How it showed.** `a && b` on arrays of 300,000 integers, or `array_agg` of 12 million rows with an array as its sort key, kept
the execution threads for minutes after the cancellation. No checkpoint completed.

**Cause.** Tasks are cancelled between quanta. Array and JSON containment compared all pairs of elements in one call, and
`BatchSorter` sorted nested keys in one step.

**Fix.** Large arrays use a binary search, the scalars of a JSON array use a hash set, and nested keys are merge-sorted in steps
of 16,384 rows. **Still open:** `@>` on JSON arrays of objects or arrays compares all pairs, and a kernel has no way to see a
cancellation.

**Test.** `WorkerLimitsTest.comparesLargeArrays` and `BatchSorterTest.sortsArrayKeysInSteps`.
`WorkerLimitsTest.cancellationEndsComparisonOfJsonObjects` is an expected failure.
