# Three query forms failed instead of spilling

**Who found it.** The project's own record. An independent model-run test of overload reproduced it at 39e6f95.

**How it showed.** On 256 MB workers, 53200 ended a percentile whose input is underestimated, a window partition whose wide rows
start after its spill, and `nth_value` with a variable offset over an unbounded frame.

**Cause.** The planner chose a percentile's plan from an estimate, and the in-memory form cannot spill one group. A spilled window
partition fixed the row count of its blocks at the spill, and read ahead by doubling a row count. With a variable offset, a value
function kept its whole frame.

**Fix.**
- A percentile is selected in memory only if an upper bound of its input fits. So one over a large join, a set-returning function or a
  filter of a large table now sorts, at about 930 ns a row in an [earlier measurement](../untuned-queries.md). The row count of text
  files remains an estimate.
- `BlockLayout` ends a block at 1,024 rows or 512 KiB, and the read-ahead doubles bytes. That alone failed the test: the partition
  waited for memory that its own sort held. It now takes the memory of up to 16 blocks and one batch without waiting.
- The first pass records the range of the offsets. `lag`, `lead` and `nth_value` keep only the rows within it, and `nth_value` from the
  partition's start keeps a copy of the first values.

The last of these was [replaced](distant-window-values-did-not-spill.md), because large offsets and `EXCLUDE` still failed.

**Test.** `WorkerLimitsTest.percentileOfUnderestimatedInputSpills` and `windowPartitionWhoseLastRowsAreWideSpills`;
`WindowOperatorTest.spillsPartitionsWithVariableOffsets`.
