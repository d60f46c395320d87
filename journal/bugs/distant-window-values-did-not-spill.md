# Windows that read distant rows failed instead of spilling

**Who found it.** The project's own record of known limits at f0d47fe.

**How it showed.** In a partition that exceeds the memory, `lead(s, 1400)` over wide rows failed with 53200, as did large variable offsets and `first_value` with `EXCLUDE` over an unbounded frame.

**Cause.** The second pass kept every row between the current one and the one that a call reads. Three [special cases](queries-fail-instead-of-spilling.md) avoided that for common calls.

**Fix.** The spill file consists of pages of at most 512 KiB, which can be read separately. A value function computes the index of its row in the partition, and `SpilledValues` reads the
rows that are not in memory, each page once per call and output batch. That replaces the special cases, and writes nothing more to disk.

The cost is further reads. Random offsets are the worst case, with up to one page for each row. The rows of one peer group, and those between the current row and a bounded end of its frame, must
still fit in memory.

**Test.** `WindowOperatorTest.spillsPartitionsWhoseCallsReadDistantRows` and `WorkerLimitsTest.windowWhoseOffsetSpansThePartitionSpills`.
