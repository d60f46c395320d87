# `system.worker_counters` showed the work on hidden rows

**Who found it.** A model-run review of the project's record at 5caccb41.

**How it showed.** The counters of a query on a view that hides rows are NULL for its reader. On an idle cluster, that reader got such figures from the increase of the workers' totals.

**Cause.** The table was public, because its rows belong to no role.

**Fix.** Only superusers see `total`. The workers cannot leave out the hidden work instead, because caches and connections are shared between queries.

**Test.** `AccessControlTest.workerCountersExcludeTasksOnHiddenRows`.
