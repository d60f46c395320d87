# A worker that crashed while it spilled restarted with a small disk limit

**Who found it.** An independent model-run test of operations at 39e6f95.

**How it showed.** After a kill with 40% of the disk used, the default limit fell from 944 MB to 565 MB, and a job that had fitted
failed with 53100.

**Cause.** `WorkerCommand` measured the free space before the segment store deleted the earlier process's segments.

**Fix.** It deletes them first, under the directory's lock. The kept `cache` directory still counts as used space.

**Test.** `NodeCommandsTest.deletesOldSegmentsBeforeMeasuringFreeSpace` checks the early deletion. A check of the limit itself
needs a file system of its own.
