# A staged statement hit another table because of temporary tables

**Who found it.** An independent model-run test of stored tables at 39e6f95. The second case was found by reading the code for the fix.

**How it showed.** `DROP TABLE orders` of a temporary table dropped `public.orders` if the master was paused before the commit. And if `CREATE TEMP TABLE` followed
a statement such as `ALTER TABLE t RENAME`, that statement moved to another session's new `t` without 40001.

**Cause.** The leader had dropped the temporary schema, which only the start of a statement checked, so the commit resolved the name on the search path. The creation of the
temporary schema refreshed the view before the previous statement counted as finished.

**Fix.** The registration of the temporary schema is a condition of every view, including the commit, which fails with 55000. The schema is staged after its statement has started.

**Test.** `TransactionConflictTest.dropOfALostTemporaryTableKeepsThePermanentOne` and `creationOfATemporaryTableKeepsTheBindingsOfThePreviousStatement`.
