# A large key failed its view

**Who found it.** The project's own record of known limits at 5caccb41.

**How it showed.** A view failed with 54000 once one partition of a window function, or one group of a floating-point aggregate over revised rows, exceeded a tenth of the memory pool per core.

**Cause.** A recomputation held the key and both of its results in memory.

**Fix.** A load that exceeds the limit drops the key, and `WholeKeyScanner` passes it in parts through the plan, before and after the changes. An external sort by hash cancels the equal result rows.
State and plans do not change, so a failed view continues with `RESUME JOB`.

The time still follows the key, and the job's checkpoint waits for it. A key over 1 GB therefore still fails its view, instead of delaying all outputs without limit.
A function that is not mergeable would hold the key in its own state, so it keeps the former limit, as does one session.

**Test.** `LargeKeyTest.recomputesAKeyThatExceedsMemory` and `keyThatExceedsMemoryHasNoRowsWhileItFails`. `collectsAKeyThatExceedsMemory` is an expected failure.
