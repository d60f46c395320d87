# Erased rows stayed in a killed worker's partial files

**Who found it.** An independent model-run test of access control and erasure at 39e6f95.

**How it showed.** A worker was killed during an `INSERT` that then committed. Its hidden `.uncommitted` files kept the rows
after their erasure.

**Cause.** The deletion of a write's stray files uses a listing, which omits temporary files.

**Fix.** `abortUploads` of a directory warehouse deletes them. It runs in both passes over a garbage directory, which costs
one more request per directory on S3.

**Test.** `GarbageCollectorTest.deletesOnlyTheStrayFilesOfACommittedWrite`.
