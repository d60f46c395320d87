# The deferred error of buffered inserts was lost

**Who found it.** An independent model-run test of clients at 39e6f95.

**How it showed.** With psqlODBC's defaults, `executemany`, `close()` and `commit()` all succeeded, and the table had no row. With pgjdbc's `autosave`, a
transaction committed without an acknowledged batch. The trigger was any failure of the batch's write, such as a `NUMERIC` value of 1e19.

**Cause.** Parameterized inserts are acknowledged and buffered, and the next other statement writes them. That can be a `SAVEPOINT` or `DEALLOCATE` that the
driver sends by itself. psqlODBC ignored its error and the tag `ROLLBACK` of the commit. pgjdbc returned to its previous savepoint, which preceded the batch.

**Fix.** A failed write of buffered rows ends the whole transaction, and `ROLLBACK TO` and `COMMIT` raise its error again. Exempting the drivers' statements from the
write would not help, since a savepoint must separate the rows. A number that the table cannot store is now reported by its own statement. The cost is that a
savepoint cannot recover from a deferred error. The first fix still deferred an out-of-range partition value, so a savepoint no longer recovered from it;
an independent model-run test of the fix found that. The statement now computes its partition values too.

**Test.** `TransactionConflictTest.failedWriteOfAcknowledgedRowsFailsTheCommit`, `bufferedInsertReportsANumberThatTheTableCannotStore` and
`savepointRecoversFromABufferedInsertWithAnInvalidPartitionValue`.
