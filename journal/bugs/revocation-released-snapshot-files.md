# A revocation released the files of a transaction's snapshot

**Who found it.** An independent model-run review of the access control fixes.

**How it showed.** A `REPEATABLE READ` transaction failed with 58P01 if its role had no privilege while a table was overwritten and its snapshots
expired, and received `SELECT` afterwards.

**Cause.** A pin counted only while its role had a privilege in the latest metadata.

**Fix.** A pin counts from the time that its role is seen with a privilege until the role is dropped. Before that, it keeps the snapshot's version of
each table that still exists, so such a role holds a bounded amount of space. The cost is that it can again delay the erasure of rows of those
versions. Two options were rejected: 40001 at the first read after a grant weakens the promise, and a later snapshot returns other rows. A role
without any privilege at its snapshot [gets 40001](late-grant-read-deleted-files.md) for time travel to an expired snapshot, or for a dropped table whose owner's member it has
become.

**Test.** `PrivilegeTest.snapshotIsReadableAfterLaterGrant` and `GarbageCollectorTest.keepsFilesOfRoleAfterRevocationUntilItIsDropped`.
