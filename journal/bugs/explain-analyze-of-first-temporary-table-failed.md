# EXPLAIN ANALYZE could not create a session's first temporary table

**Who found it.** A model-written test of privileges.

**How it showed.** `EXPLAIN ANALYZE CREATE TEMP TABLE t AS ...` failed with `schema "pg_temp" does not exist`.

**Cause.** `TemporarySchema.isCreationTarget` did not look inside `EXPLAIN`, so the session's schema was not created.

**Fix.** It now does for `EXPLAIN ANALYZE`.

**Test.** `PrivilegeTest.hidesPlanAndStagesOfRowsThatWereReadDuringPlanning`.
