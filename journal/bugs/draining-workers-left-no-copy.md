# Two workers that drained together left no readable copy of a result

**Who found it.** An independent model-run test of operations at 39e6f95.

**How it showed.** After SIGTERM to two of three workers, an open cursor failed with 58030.

**Cause.** The reader did not look for a rebuilt replica, as in a rolling restart. Also, a worker copies a departed peer's
segments only after 30 s, and a drain within that time skipped them.

**Fix.** The reader requests the segment again (`ResultRecoveryTest`), and a drain copies those segments at once.

**Test.** `SegmentStoreTest.flushCopiesReplicaOfLostWriterBeforeItsDelay`.
