# The audit log omitted the statements of jobs, and some denials

**Who found it.** An independent model-run test of access control at 5caccb41.

**How it showed.** A job script dropped a table without a row that named it. A denied `INSERT ... VALUES`, a denied REST load and `pg_cancel_backend` had no row.

**Cause.** Only a session's ordinary execution passed `StatementAudit`.

**Fix.** Runs and buffered inserts pass it too, and the REST catalog records its denied reads. A long text keeps its end. A scheduled job adds a row for each of its definitions, procedures and exports.

**Test.** `ClusterHistoryTest.auditsJobsAndDeniedInsertsWithoutCommentsOrValues`.
