# CREATE TABLE IF NOT EXISTS ... AS lost its rows at the commit

**Who found it.** An independent model-run test of stored tables at 39e6f95.

**How it showed.** A transaction archived a table with this statement, got `SELECT 100`, and dropped the original. Another session created the archive's name. The commit
succeeded, and the rows were in neither table.

**Cause.** The staged write evaluated `IF NOT EXISTS` again at the commit, and aborted itself silently.

**Fix.** The condition is evaluated for the last time when the tasks end, and the command tag reports that result. A later creation of the name is 40001, also in
autocommit mode. A durable job has no client that could rely on the tag, and still skips the statement.

**Test.** `TransactionConflictTest.createIfNotExistsThatReportedRowsConflictsWithACreation`; `TransactionInterleavingTest`.
