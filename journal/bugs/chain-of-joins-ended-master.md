# A long chain of joins ended the master

**Who found it.** An independent model-run test of overload after 39e6f95.

**How it showed.** A master with a heap of 256 MB exited with `OutOfMemoryError` during `EXPLAIN` of 4,000 joins.

**Cause.** Calcite adds each `FROM` item to the scope of every join above it, and each join has a row type with all columns below it. Both are quadratic, and `PlanningGuard` was not
called meanwhile. Where it was called, it checked only every 32nd step, and one such step can allocate megabytes.

**Fix.** The heap is checked at each registration or validation of a `FROM` item and at each new row type, so the statement fails with 53200.

**Test.** `MasterLimitsTest.longChainOfJoinsIsRefused`. A script also ran inner, left, `USING` and comma joins and `EXISTS` conditions, 500 to 9,000 of each, and up to 1,125 joins of 1,501 columns.
