# Spark failed on added files with two-level lists

**Who found it.** An independent model-run test of clients and connectors at f0d47fe.

**How it showed.** Spark wrote arrays without NULL elements with `spark.sql.parquet.writeLegacyFormat`. After `add_files`, its
scan of the table failed with "Should not read definition, past page end". Crossdock and PyIceberg read the rows.

**Cause.** `add_files` checked only the types of a file's leaves before it used the file in place.

**Fix.** A file with a list whose repeated node is the element is copied into the warehouse, which costs a batch job. A table that
already has such files needs `INSERT OVERWRITE t SELECT * FROM t`.

**Test.** `AddedFileTypeTest.requiresRewriteOfTwoLevelList`.
