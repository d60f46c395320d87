# A repeated name in DROP skipped the owner check

**Who found it.** An independent model-run test of access control at 39e6f95.

**How it showed.** A role without any grant ran `SET search_path = hr; CREATE TEMP TABLE salaries (id int); DROP TABLE salaries, salaries`,
and `hr.salaries` was dropped with all its snapshots. `DROP VIEW` and `DROP MATERIALIZED VIEW` did the same.

**Cause.** The authorizer resolved all names before the first drop. The statement resolved each name after the preceding drop, and so
found the next relation on the search path.

**Fix.** The statement resolves all its names first, and drops each distinct relation once, as PostgreSQL does. For tables and views, the
owner is also checked on the relation that is dropped. There is no cost.

**Test.** `TransactionConflictTest.repeatedNameInDropTableMeansOneTable` and `repeatedNameInDropViewMeansOneView`;
`TransactionInterleavingTest.repeatedNameInDropMeansOneMaterializedView`.
