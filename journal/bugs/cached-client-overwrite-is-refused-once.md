# An overwrite from an outdated catalog cache is refused once

**Who found it.** An independent model-run test of tables at 34eaf643. It is open, and 5caccb41 does not have it.

**How it showed.** With its catalog cache on, Spark ran a `SELECT`, and another session then inserted a row. Spark's `TRUNCATE` or `INSERT OVERWRITE ... VALUES`
got status 409, although neither reads rows. The repeated statement succeeded, because the failed commit had refreshed the cached table.

**Cause.** The [check of an overwrite](client-overwrite-discards-concurrent-insert.md) compares the version that the client loaded or scanned. With the cache, a statement loads nothing when it starts,
so the catalog cannot order the start and the insert.

**Attempt.** A proxy recorded the requests of Spark 4.1.2 with Iceberg 1.12.0 for four cases, each on a table with one row. The insert adds the id 2.

| Spark's statements | Correct outcome | Scan reports | Operation of the commit |
| --- | --- | --- | --- |
| `SELECT`; after the insert, `INSERT OVERWRITE t VALUES (9)` | Commit | 1 | `overwrite` |
| `INSERT OVERWRITE t SELECT id FROM t`, with the insert during a task | Conflict | 1 | `overwrite` |
| `SELECT`; after the insert, `TRUNCATE` | Commit | 2; `TRUNCATE` sends the second | `delete` |
| `INSERT OVERWRITE t SELECT * FROM t WHERE id > 1`, with the insert during a task | Conflict | 1 | `delete` |

Each case is one load, the reports, one refresh and the commit. The filters, projections and metadata of the reports were equal, and within each pair the snapshot summaries differed only in the size of the added file.
The second report is no distinction: a `SELECT` before the fourth case would send it too. Nor is its time, since a query of the cached version can start after the insert and would still lose the row.
Accepting the first case of a pair thus accepts the second, which loses an acknowledged row. The refusal stays.

**Test.** `CachedOverwriteTest` shows that the refusal changes no row and that the repetition commits. `overwriteOfConstantsCommitsAtItsFirstAttempt` is expected to fail.
