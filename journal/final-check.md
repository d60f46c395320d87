# An independent check of the promises

A model that had not written the code listed the promises from the requirements and the manual, recorded every request and response of clients
while nodes failed, and checked that history. **It found no lost data and no wrong answer.** One client error and one slow deletion [remain open](#open-observations).

The code was `78967521`, and no product code changed from there to `89126d51`. The checker is a Python program outside this repository, and shares no code with [the fault suite](fault-suite.md).
It uses psycopg, librdkafka and PyIceberg. DuckDB or closed formulas give the expected results.

## Promises

| Promise | Check | Assertions, local | Garage |
| --- | --- | ---: | ---: |
| Each event affects an output exactly once | Views, sinks and error tables equal their query over a prefix, also after a rescale, swap or aborted Kafka transaction. Includes an inner join of two streams, and views over a view and a table | 1,415 | 1,299 |
| Revised results are exact, and lookups are never revised | A full join of two streams; a total over a table of transfers; a lookup in an overwritten table | 375 | 379 |
| No checkpoint or event is lost | Offsets never decrease on any master, and each output finally has every event | 1,957 | 1,810 |
| A Kafka sink publishes once, in order | A `read_committed` consumer reads all of an append sink and an upsert sink; one assertion per source partition | 12 | 9 |
| A query returns a failure-free result or an error | Spilling joins, row order, floating-point bits, and shuffles by `random()` | 445 | 448 |
| Derived data changes no result | Queries beside inserts, updates and deletes. Worker counters confirm reads of bucketed copies, sorted copies, key indexes and partial aggregates | 1,593 | 1,494 |
| Writes are atomic and durable, and lose no concurrent change | Transfers, counters, and appends by SQL, `COPY` and the REST catalog | 3,524 | 2,785 |
| Reads are current, or of their snapshot | Reads from a resumed master, slow cursors, `REPEATABLE READ` and time travel | 2,796 | 2,352 |
| A job runs once, and a schedule once per due time | Each run adds a row or increments a counter | 320 | 174 |
| Access changes apply on every master | Logins and prepared statements after a grant or revocation | 1,739 | 984 |
| A backup is one moment of the cluster | Restored tables obey the table rules as reads during the backup; restored streams reach every event once | 17 | 17 |
| Output is visible in 30 s, and resumes in 60 s | Event age without a fault; time until a new event is visible after one | 90 | 96 |
| Finished tasks survive a worker or master | Not all finished tasks run again | 0 | 2 |
| One lost node fails only its own connections | Any other error must be a conflict, or coincide with a network fault or several faults | 16,205 | 10,857 |
| Dropped objects leave no files | The warehouse and the segment directories after dropping everything | 2 | 2 |

The rules for Kafka output, the full join, the view over a table, derived data, restored tables and REST appends were new. They rejected 8 of 8 altered histories.

## Runs

Each ran once, with 3 masters of 512 MB and 3 workers of 768 MB as processes on one busy machine.

| | Local directory, 1 broker | Garage, 3 brokers |
| --- | --- | --- |
| Seed, duration of the load | 9101, 420 s | 9102, 330 s |
| SQL operations, events | 16,205, 189,568 | 10,857, 69,660 |
| Faults | 18 | 10 |
| Violations | 0 | 1, the client error below |
| Largest event age without a fault | 2.0 s | 5.0 s |
| Slowest measured resumption | 6.8 s | 7.8 s |

| Runs | Faults |
| --- | --- |
| Both | Kill of a worker and a broker; pause of the leader; corrupt segments and derived data; kill of a master during `BACKUP`; adding a master while a worker is down, then dropping the leader |
| Local | Kill of the leader, two workers, a worker during a rescale, and all masters and workers; partition of a worker and the leader; connection resets; pause, drain, lost disk and old disk of a worker; old disk of a master |
| Garage | Pause of a broker; kill of a Garage node and of a job's master; a worker's cut links; corrupt disk cache |

Each run ended with a restart without caches and a restore into a new cluster. The restored Kafka sinks failed, as documented, because the original had published since.

## REST catalog and OAuth 2

36 cases with PyIceberg 0.11.1 and HTTP requests, without faults, all agreed with the manual:

- Append, delete, overwrite, upsert, partition overwrite, rename, nested types, and a transaction with column changes.
- A stale or repeated commit gets 409. Three REST clients and a SQL session lost none of 17 acknowledged increments.
- Invalid `SMALLINT`, `VARCHAR` and `JSONB` values, tags, `add_files`, and writes without the privilege are refused.
- A token works on all three masters, and gets 401 on each after `NOLOGIN`, a new password, or dropping and recreating its role.

A wrong guess: dropping a table that a materialized view reads was expected to fail. As in SQL without `RESTRICT`, it succeeds.

## Open observations

Both are from the Garage run, and neither was reproduced.

- One psycopg `executemany` on a healthy master ended with libpq's `cannot exit pipeline mode while busy`, without a SQLSTATE.
  The master logged a permitted 40001 for that table 2 ms earlier, so no fault caused the failure. Other batches that reported 40001 correctly: 0.
  Whether the client or the master's message order lost the SQLSTATE is unknown.
- The files of the dropped schema were gone only after 395 s. On the local store, the deletion and the restore together took under 30 s.
  The manual says normally two seconds. The number of files was not recorded.

## Not covered

- Power loss, separate machines, TLS, clock skew, full disks, overload, pauses beyond a minute, a paused Garage node, and upgrades.
- Scale: the largest static table had 600,000 rows, and `size_estimate_factor` forced the derived data.
- Sessions, top-N, `allowed_lateness`, `retention`, upsert sources, Avro, Protobuf, erasure, resource groups, the query history and the audit log.
- Backups to `s3://`: the Garage cluster was copied to a directory and restored to a local warehouse.
- Spark's writes, and a token's expiry.

## Changes to the fault tests

From `78967521` to `e43f1314`, `fault-tests/` gained one test in `MasterReplacementTest`. No existing line changed, so nothing was weakened.
