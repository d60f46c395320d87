# Exports of a large value ended a master

**Who found it.** An independent model-run test of clients and connectors at 6882ecd.

**How it showed.** Three concurrent `COPY (SELECT json_agg(t) FROM t) TO STDOUT` of 50 MB each exhausted the heap of a master of 1 GB.

**Cause.** `RowFormatter` escaped a value through five copies, three of them in UTF-16, which `HeapGuard` did not check. Nor did it check the growth of a connection's output buffer.

**Fix.** The bytes are escaped directly into the line, whose buffer is checked, and `MessageWriter` checks its growth.

**Test.** `RowFormatterTest` bounds the allocation. A cluster test with four concurrent exports failed before the fix and passed after it. It was not kept, because its outcome depends on a race between allocations.
