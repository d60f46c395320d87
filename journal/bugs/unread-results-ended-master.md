# Results that clients did not read ended a master

**Who found it.** An independent model-run test of overload at 5caccb41.

**How it showed.** 300 clients started a `SELECT` or `COPY TO STDOUT` of narrow rows and did not read. A master of 512 MB exited with an exhausted heap.

**Cause.** A heap dump had 5 MB per result, of which `ResultMemory` counted about 2. Each of three pages of 544 KB took a whole G1 region, and the encoder buffered up to 1 MB of rows, in two more.

**Fix.** Pages count with their heap space (`HeapSizes`), including those that the prefetch will still request. The session's own encoder passes on its rows every 32 KB. Because no estimate is complete, a result is also refused if the open results take over an eighth of the heap and `HeapGuard` measures little free space.
The cost: fewer results can be open at a time, and a result without a parallel encoder is sent in smaller writes.

**Test.** `MasterLimitsTest.openResultsOfHumongousBlocksLeaveHeapForOtherStatements`; `ParallelRowWriterTest.encoderOfTheCallerBuffersLittleForAClientThatDoesNotRead`.
