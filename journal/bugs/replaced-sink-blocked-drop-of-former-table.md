# A replaced sink blocked the drop of a table that it no longer joined

**Who found it.** A model-run test; the README listed it without a test.

**How it showed.** After `CREATE OR REPLACE SINK` had removed a join, `DROP TABLE ... RESTRICT` of that table was 2BP01.

**Cause.** The check used `joinedTableIds`, which keeps the tables of earlier queries, because the error table can quote their rows.

**Fix.** It uses the scans of the current plan. As after a drop without `RESTRICT`, only a superuser can then read the error table, since the dropped table has no grants.

**Test.** `SinkLifecycleTest.replacedSinkReleasesATableThatItNoLongerJoins`.
