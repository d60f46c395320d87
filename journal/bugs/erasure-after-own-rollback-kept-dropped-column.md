# An erasure after its transaction's rollback kept a dropped column

**Who found it.** A model-run review of the [separate commits of an erasure](column-erasure-conflicted-with-row-changes.md).

**How it showed.** One transaction called `rollback_to_snapshot` and then `expire_snapshots`. It committed, but a file with the values of a dropped column stayed in the table.

**Cause.** A separate commit rewrote that file. The transaction's commit then applied its rollback again, which restored the file.

**Fix.** After its own rollback, the call rewrites the files within its transaction. Cost: a concurrent row change can fail it with 40001.

**Test.** `TimeTravelTest.erasesADroppedColumnInTheFilesOfItsOwnRollback`.
