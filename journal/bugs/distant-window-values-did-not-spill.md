# Windows that read distant rows failed instead of spilling

**Who found it.** The project's own record of known limits at f0d47fe.

**How it showed.** In a partition that exceeds the memory, `lead(s, 1400)` over wide rows failed with 53200, as did large variable offsets and `first_value` with `EXCLUDE` over an unbounded frame.

**Cause.** The second pass kept every row between the current one and the one that a call reads. Three [special cases](queries-fail-instead-of-spilling.md) avoided that for common calls.

**Fix.** The spill file consists of pages of at most 512 KiB, which can be read separately. A value function computes the index of its row in the partition, and `SpilledValues` reads the
rows that are not in memory, each page once per call and output batch. That replaces the special cases, and writes nothing more to disk.

The cost is further reads, at worst one page for each row. These are single runs over 8 million rows, with a 256 MB worker on a loaded machine:

| Design | `lag(v)` | `lag` by 0 to 100,000 rows | `nth_value` of 1 to 1,000,000 |
| --- | --- | --- | --- |
| Before | 1.5 s | 3.2 s | Not run |
| No cache | 1.3 s | 13.2 s | Over 40 s |
| A cache of one working set, if memory is free | 1.7 s | 4.8 s | Over 40 s |
| A cache of two working sets, always reserved (chosen) | Not run | 6.0 s | 4.1 s |

The cache also [grows into free memory](window-page-cache-thrashed.md). Random offsets over more values than it can hold are as slow as without it. Large frames and peer groups have [their own fix](large-window-frames-did-not-spill.md).

**Test.** `WindowOperatorTest.spillsPartitionsWhoseCallsReadDistantRows` and `WorkerLimitsTest.windowWhoseOffsetSpansThePartitionSpills`.
