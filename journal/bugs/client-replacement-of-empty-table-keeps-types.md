# A client's replacement of a table without a snapshot kept the old types

**Who found it.** An independent model-run test of table writes at 5caccb41.

**How it showed.** The new values were padded to the old `CHAR(4)`. With other column names, the statement failed.

**Cause.** A replacement was recognized by its removal of the main branch, which such a table lacks.

**Fix.** It is also recognized by setting the schema, the partition spec and the sort order without a requirement on the current
schema.

**Test.** `ExternalCommitTest.replacementOfATableWithoutASnapshotGetsItsOwnTypes`.
