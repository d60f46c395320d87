# An overwrite after a metadata count lost an insert

**Who found it.** An independent model-run test of row changes at 850abea3. No release had the bug.

**How it showed.** `INSERT OVERWRITE t ... LIMIT (SELECT count(*) FROM t)` committed over a concurrent `INSERT` if `t` had 600 files. With 500 it got 40001.

**Cause.** The subquery runs during planning, and `PlanEvaluator` took its reads from the optimized plan. On a table of many files the optimizer answers `count(*)` from the metadata and removes the scan.
That rewrite skips writes for this reason, but the subquery's plan contains no write.

**Fix.** The reads include the scans of the logical plan.

**Test.** `TransactionConflictTest.replacementAfterAMetadataCountConflictsWithAnInsert`.
