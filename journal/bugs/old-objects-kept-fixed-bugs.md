# Objects of 6420d16 kept bugs that were fixed for new ones

**Who found it.** A model-run review of the project's changelog at 39e6f95.

**How it showed.** A view with `SELECT DISTINCT *` changed its rows after `ADD COLUMN`. A job with `SCHEDULE ... TIME ZONE` processed the wrong day. A
materialized view ran on after `REVOKE` if its owner could select any plain view, and one with `sum(DISTINCT interval)` depended on arrival order.
Spark missed rows when it filtered a `UUID` column.

**Cause.** The fixes stored more at creation (bindings, settings, dependencies) or refused the statement, and nothing converted existing objects.

**Fix.** `CatalogUpgrade` converts them when a master starts, one log entry per object. An output's search path was not stored, so its query is resolved with each
schema first until it reads the relations of the stored plan; otherwise its owner needs `SELECT` on those. A view with `DISTINCT` of an interval fails once, with
the reason, and `RESUME JOB` accepts it.

Three parts remain. The time zone in which a plain view was created was never stored; assuming UTC would change the results of readers who share the
creator's zone, so it keeps the reader's. An explicit `TIME ZONE 'UTC'` was stored like no zone. The UUID bounds that Iceberg's Java library misreads are
in the row groups of the data files as well as in the manifests, so only `INSERT OVERWRITE` removes them; rewriting whole tables at a start was not attempted.

**Test.** `UpgradedStreamTest`. `letsIcebergFilterTheUuidsOfTheFirstRelease` is expected to fail.
