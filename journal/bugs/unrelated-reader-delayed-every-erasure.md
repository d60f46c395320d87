# A reader of one table delayed the erasure of all others

**Who found it.** A model-run review of the journal and the manual at 5caccb41.

**How it showed.** While a role with a privilege on any relation kept a `REPEATABLE READ` transaction open, no erased file was deleted. Each load through the REST catalog stopped all deletions for 15 minutes, and the packs of 64 outputs for 90 s.

**Cause.** All three were one log index, before which the leader deleted no garbage of any table.

**Fix.** A lease names its table. After 10 s, a role's pin names the tables on which it has had a privilege, and the inputs of such plain views; shorter statements skip that work. The pin of a role without any privilege keeps its snapshot for 30 s.
Garbage without packed files no longer waits for the unpacking. The files in a pack still stay for its 90 s, which is what saves their writes.

A transaction cannot both read a table after a late grant and let that table be erased before the grant. The erasure now wins: the read is 40001 if its version has expired, and works otherwise. A role that can read a table still keeps its files, as it could copy them.

Cost: that 40001; the catalogs of such a transaction list no columns of an unreadable table whose version has expired; a log entry per table and lease; and a third listing of a deleted directory while packs exist. Leases and pins name tables from cluster version 5.

**Test.** `UnrelatedReaderErasureTest`, and in `GarbageCollectorTest` `deletesFilesOutsidePacksBeforeTheUnpacking`, `unpacksTheReplacedFilesOfATableThatAnotherMasterPins` and `releasesTheSnapshotOfARoleWithoutPrivilegesAfterATimeout`.

**Not reproduced.** The files of a dropped schema [once stayed for 395 s](../final-check.md) on Garage. In a new run, four tables with 1,600 data files were gone 11 s after `DROP SCHEMA`. The earlier run had faults and REST clients,
so a silent master's 5 minutes, packs or a lease can explain it; the last two no longer delay another table.
