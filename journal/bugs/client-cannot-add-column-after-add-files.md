# Clients could not add a column to a table with added files

**Who found it.** An independent model-run test of table writes at 5caccb41.

**How it showed.** Spark and PyIceberg got 400, "changing the table property schema.name-mapping.default".

**Cause.** Both extend an existing name mapping when they change columns.

**Fix.** That property is ignored in a request that changes the columns. The table keeps its own mapping, as with `ALTER TABLE`.

**Test.** `ExternalCommitTest.addsAndRenamesColumnsOfATableWithAddedFiles`.
