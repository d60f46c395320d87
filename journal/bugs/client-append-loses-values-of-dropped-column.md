# A client's append lost the values of a column that was dropped and added again

**Who found it.** An independent model-run test of table writes at 5caccb41.

**How it showed.** Spark or PyIceberg appended `(2, 7)` beside a column migration, and the table had `(2, NULL)`.

**Cause.** A column change keeps the snapshot id. The copy read the client's files with the current schema, and ignored their
other field ids.

**Fix.** A file with a value of a dropped column gives 409, as a SQL write gives 40001. For a table that has ever dropped a
column, the master reads the footer of each added file. A column that is dropped or renamed during the copy also fails the commit.

**Test.** `ExternalCommitTest.appendFailsIfItHasValuesOfADroppedColumn`.
