# Objects of 6420d16 kept bugs that were fixed for new ones

**Who found it.** A model-run review of the project's changelog at 39e6f95.

**How it showed.** A view with `SELECT DISTINCT *` changed its rows after `ADD COLUMN`. A job with `SCHEDULE ... TIME ZONE` processed the wrong day. A
materialized view ran on after `REVOKE` if its owner could select any plain view, and one with `sum(DISTINCT interval)` depended on arrival order.
Spark missed rows when it filtered a `UUID` column.

**Cause.** The fixes stored more at creation (bindings, settings, dependencies) or refused the statement, and nothing converted existing objects.

**Fix.** `CatalogUpgrade` converts them when a master starts, one log entry per object. An output's search path was not stored, so its query is resolved with each
schema first until it reads the relations of the stored plan; otherwise its owner needs `SELECT` on those. A view with `DISTINCT` of an interval fails once, with
the reason, and `RESUME JOB` accepts it.

The UUID bounds that Iceberg's Java library misreads are in the row groups of the data files as well as in the manifests. `UuidFileUpgrade`
therefore rewrites those files in the background, 1,000 per commit. It waits for row changes and durable jobs that use the table. The cost is one copy of
the files, which doubles their storage until the snapshot retention ends, and possibly 40001 for a concurrent transaction that overwrites what it has read.
It omits materialized views, which only their streams write. One with aggregation is rewritten by its first checkpoint; one without must be created again.

Two parts cannot be fixed, because the information does not exist. The time zone in which a plain view was created was never stored: the same statement under
two zones gave the same record, and assuming UTC would change the results of readers who share the creator's zone. It keeps the reader's zone, as in the
release that created it. An explicit `TIME ZONE 'UTC'` of a job was stored like no zone.

**Test.** `UpgradedStreamTest`.
