# A transaction read deleted files after its role's first grant

**Who found it.** An independent model-run test of the access control fixes.

**How it showed.** A `REPEATABLE READ` transaction whose role had no privilege at its snapshot got 58P01 after a grant, for time travel to a version
that had expired meanwhile and for a dropped table. At 39e6f95 it read both.

**Cause.** The pin of such a role keeps only the current versions of surviving tables, and no statement checked what it had released. It also omitted
those versions while an older pin existed, which a deletion that had already started took for their release.

**Fix.** The pin records what it still protects, and always lists it. Planning a read of any other version that was removed in that time fails with
40001, and the catalogs list no columns of such a table. Reads of retained versions work. Pinning everything, as 39e6f95 did, was rejected: [any role
could then stop all deletion](role-without-grants-stopped-file-deletion.md).

**Test.** `AccessControlTest.snapshotKeepsEarlierVersionsUntilFirstGrant` is an expected failure for the remaining 40001. The fix has
`PrivilegeTest.versionThatExpiredBeforeFirstGrantIsSerializationFailure`, `tableThatWasDroppedBeforeFirstGrantIsSerializationFailure` and
`GarbageCollectorTest.listsVersionsOfUnprivilegedTransactionBesideOlderPins`.
