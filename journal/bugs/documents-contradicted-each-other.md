# The documents contradicted each other

**Who found it.** A model-run review of the documented promises at 39e6f95.

**How it showed.** Sixteen pairs of statements disagreed, so a reader could not tell which behaviour to rely on.

**Cause.** In most pairs, one page stated a rule without the condition that another page gave.

**Fix.** The pages now agree on the following. No behaviour changed.

| Subject | Behaviour |
| --- | --- |
| Indeterminate output | It is read without a replica if no peer accepts one. Its loss reruns its consumers |
| Events that Kafka has deleted | They stop an output that needs them. A new output starts after them |
| 1,000 queued runs | The limit refuses only `EXECUTE JOB`. Due times become runs one at a time |
| A view equals its query | With each joined table as of the event's processing, and without expired windows |
| `CASE` | Aggregates are computed for all rows, as in PostgreSQL. Some subqueries remain [an open bug](subquery-fails-on-unreached-rows.md) |
| A replaced master | It needs the same data directory path. Its log is compared with the claims after it has caught up |
| Restore of a local cluster | The directory includes the brokers' disks, so later events are discarded |
| File deletion | It also waits for `REPEATABLE READ` transactions and reader leases |
| Time travel | It covers 3 days, within 100 snapshots |
| `NUMERIC` | It has 38 integer digits, or 18 in a table column without a precision |
| `now()` | It is the transaction's start time. So was `statement_timestamp()`, which was [a bug](statement-timestamp-does-not-advance.md) |
| `copy-on-write` | It writes no deletion vectors, but the format version is still 3 |
| Cluster size | One master works, and the workers of the only failure domain replicate to each other |
| Resources of streams | The disks limit the updated state, and `parallelism` does not. CPU priority has bounded exceptions |
| Upgrade | The nodes stay stopped after the backup, until the distribution is replaced |
| `ANALYZE` | It is accepted and has no effect |

**Test.** None, because only prose changed.
