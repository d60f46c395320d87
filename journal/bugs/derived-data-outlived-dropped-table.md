# Derived data outlived a dropped or replaced table

**Who found it.** An independent model-run test of derived data and batch features at 08d80972.

**How it showed.** After `DROP TABLE`, or `CREATE OR REPLACE TABLE` and `expire_snapshots`, `grep` still found a value in the workers' bucket files.

**Cause.** The garbage collector announces such a deletion as one directory. Workers compared it only with the paths of files.

**Fix.** A part lists the hashes of the directories above its files, and other entries compare each prefix of their path.

**Test.** `DerivedDataErasureTest.erasingAllRowsDeletesEntriesOfEveryKind`.
