# Catalogs of other systems

## Problem

A registered Iceberg table diverged from its owner's, and PostgreSQL could be reached only by piping `COPY`. The options below were compared by reading the code; only the chosen ones were built.

## Names

A third component of `QualifiedName` would have reached every statement, and each one that ignored it would have acted on the local table of that name. So `ForeignName` is a separate type, which only `FROM`, `INSERT` and `GRANT` parse.
Every other statement refuses it without a line of code.

## Iceberg deletes

| Option | Problem |
| --- | --- |
| Convert them to deletion vectors, as `register_table` does | The master reads every delete file, and for equality deletes every data file, at each new snapshot. The vectors need storage and a lifetime |
| Apply them in the Parquet reader | Each worker loads all keys into memory, and every cache of scans needs them in its key |
| **Anti joins in the plan** | A query reads all delete files, whatever its filter |

The joins are distributed and spill, and need no new operator. A scan produces each file's sequence number and partition as constants, which decide the scope of a delete. Equality deletes are first grouped by key, because an upsert
deletes its key at each change, and the join would test each pair.

A foreign version is read from its metadata file, under a key with the table's UUID: a table that is created again reuses `v1.metadata.json`. Its files get none of the shortcuts of own files, such as counts from metadata.

## PostgreSQL's snapshot

The master exports a snapshot, and each task imports it and reads a range of `ctid`. Ranges of a key would need an index and its distribution.

The exporting transaction is `READ COMMITTED`, and first locks all relations of the statement. Under `REPEATABLE READ`, a lock by `SELECT ... LIMIT 0` takes the snapshot before it waits, so after a concurrent `TRUNCATE` and reload it would see
an empty table. `LOCK TABLE` takes no snapshot, but refuses materialized views. The locks also keep `VACUUM FULL` from moving rows between two ranges.

## Writes

No commit is atomic across two systems. Committing at the end of the statement would have refused every driver that opens a transaction, and a later failure in the same query would have left the rows.
So the foreign commit is deferred to the transaction's, which may have no other write and no later statement.

PostgreSQL gets one `COPY` through the master. Parallel writers would need a staging table, the privilege to create it, and its cleanup after a failure.
An Iceberg write logs no intent: after a crash between the foreign commit and the intent's removal, its abort would delete committed files.

A job stores the plan of a table write for its next owner, but an exported snapshot ends with its master's connection, so such a run failed with 40001. A write that reads PostgreSQL now stores no plan, and starts again.
Views can hide that source, so the statement is planned twice.

A job's next owner would repeat a statement whose commit had succeeded. So a run logs the start of the foreign commit, and a later epoch that finds that entry fails the run. The window is the commit's duration.
Resolving it needs a token per connector: PostgreSQL's `pg_xact_status`, or a property of Iceberg's snapshot that each attempt validates.

Glue's `UpdateTable` is never repeated by the SDK. The repetition of an applied update is a conflict, after which Iceberg commits again. After an unclear failure, the table's metadata log shows whether the commit was applied.

A first version took the write directory from the metadata file. The mock accepted that; a second Crossdock cluster refused the commit, because its REST reply gives each load a directory of its own.

## First measurements

One master and two workers of two cores, on four cores of a machine with a load of 100 to 160, so only the ratios count. The table has 3 million rows of 5 columns. The times are the last of 3 to 5 runs, except the writes.

| Statement | Through a catalog | Comparison |
| --- | --- | --- |
| Aggregate all columns of a PostgreSQL 15 table | 1.4 s | `COPY TO STDOUT` in psql: 1.8 s. The aggregate in PostgreSQL: 0.3 s |
| One row by its key; `LIMIT 1`; a join with 20 keys | 0.12 s each | Each opens up to 10 connections |
| `INSERT` into PostgreSQL | 5.8 s | `INSERT ... SELECT` within PostgreSQL: 3.0 s |
| Aggregate a table that PyIceberg wrote; one row of it | 0.06 s; 0.023 s | Own table: 0.06 s; 0.018 s |
| `count(DISTINCT)` by group of that table | 0.36 s | Own table: 0.10 s, but 0.30 s at its first run |

With a worker killed during an `INSERT` from and into PostgreSQL, two tasks were retried, and the target had each row once.
