# Catalog queries on many tables

## Problem

Each query of `information_schema.columns` or `pg_attribute` described every table before any filter ran. With 5,000 tables of 20 columns,
one lookup took 1.1 s, and 120 concurrent lookups ended three masters of 1 GB with `OutOfMemoryError`. The planner's heap check did not
run while the rows were built.

## Options

| Option | Result |
| --- | --- |
| Recognize `table_name = constant` | Not built. psql and drivers use `~`, `LIKE`, `regclass` and joins from `pg_namespace` |
| Run the other side of the join as a job, then describe its tables | Not built. It adds a job to every lookup |
| **Evaluate the conditions on the master, and propagate the remaining keys through equalities** | Chosen (`CatalogRowPruner`). It uses the workers' kernels, so any deterministic condition works |

A query without such a condition still needs all rows. `CatalogMemory` queues those statements, and the heap check now runs after each
table. It has one budget for relations and one for columns, because a statement learns its column count only while it holds the
relations: with one budget, all holders could wait for each other.

The deferred rows are a list in a `Values` node, so code that does not know them is slow but correct. We first missed one such reader,
the search for a row number in the last column. The test, which counts the described tables, found it.

## Results

One run each, with 5,000 tables and masters of 1 GB, on a machine with two to three times as many runnable threads as cores.

| Load | Before | After |
| --- | --- | --- |
| One warm lookup | 1.1 s | 0.04-0.13 s |
| 120 lookups on three cold masters, slowest | All masters exit | 3.0 s |
| 120 lookups on one master, slowest | Not run | 9.6 s cold, 0.9 s warm |
| 120 aggregations of all 100,000 columns on one master, which only the queue protects | Not run | All succeed; the last after 112 s |

## Limits

- Each statement still lists the names of all relations. `NOT IN`, and `IN` with a subquery below `OR`, select no tables.
- A query's reservation ends when its job starts. Job admission bounds the running plans.
- Runs of durable jobs do not queue here; only the heap check applies to them.
