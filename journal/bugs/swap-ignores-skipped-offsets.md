# `SWAP` accepted a view that had skipped the other's events

**Who found it.** An independent model-run test of streams at 39e6f95.

**How it showed.** After `RESUME JOB ... SKIP MISSING OFFSETS`, a swap without `FORCE` reduced a count from 20 to 5.

**Cause.** The swap compared only the start offsets, and a skip left no record.

**Fix.** Skips are stored in the new keyspace `stream_skipped_offsets`, and `ViewCoverage` compares the ranges that the views
have read. For a stopped view it also asks Kafka which unread offsets are gone. Skips of earlier releases are unknown.

**Test.** `StreamHistoryTest.refusesSwapWithViewThatSkippedEvents`.
