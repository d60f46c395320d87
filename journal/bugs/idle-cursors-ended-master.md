# Idle cursors ended a master

**Who found it.** An independent model-run test of clients and connectors at 6882ecd.

**How it showed.** Connections each declared a cursor over rows of 1 KB and fetched one row. At about the 123rd, a master of 1 GB exited with an exhausted heap.

**Cause.** An open result keeps its current and its next block, about 8 MB, until the client reads on. Nothing limited their sum.

**Fix.** `ResultMemory` limits the buffers of all open results to half of the heap. Beyond that, a result with more than 256 KiB of them fails with 53200.
The cost: a master of 1 GB holds about 65 such results, where about 110 happened to fit. Smaller blocks for results would raise that number, and were not tried.

**Test.** `MasterLimitsTest.cursorsBeyondTheResultMemoryAreRefused`.
