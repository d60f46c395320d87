# A compressed backlog ended every worker

**Who found it.** An independent model-run test of streams, and one under stress, at 39e6f95.

**How it showed.** A view or a query over 20,000 compressed events of 100 KB ended each worker with `OutOfMemoryError`, and the
view did so again after each restart.

**Cause.** A fetch is bounded in compressed bytes and a poll in records, so one poll decompressed up to 16,384 records outside
the memory pool.

**Fix.** `BoundedDeserializer` ends a poll after 4 MB of decompressed keys or values. It throws, upon which the consumer returns
the earlier records and repeats that one in the next poll (`CompletedFetch.fetchRecords` of kafka-clients 4.4.0). A small
`max.poll.records` was rejected: it slows small events and still bounds no bytes. A single record that exceeds the heap now
fails its reader with 53200, and no longer ends the worker.

**Test.** `StreamIsolationTest.readsCompressedBacklogThatExceedsTheHeap`.
