# Checking SQL results

## Problem

Hand-picked cases test what their author anticipated. Four independent sources of queries and expected results were used
instead: two benchmarks with DuckDB as the oracle, SQLite's corpus, and random queries with PostgreSQL 15 as the oracle.
All ran on real clusters of two workers, on a shared and heavily loaded machine, so no time is reported.

## Runs

| Source | Run | Result |
| --- | --- | --- |
| TPC-H (22 queries) and TPC-DS (99 queries in 103 files) | Scale 0.1 with 768 MB workers; scale 1 with 256 MB workers | All equal DuckDB's results |
| sqllogictest | Up to 600 evenly spaced queries from each of 617 of the 622 files; 345,978 on which PostgreSQL gives the corpus's result | No wrong answer; 2 errors |
| Random queries, tables of 4 to 12 rows | 100,807 compared | No wrong answer; one query exceeded the limit on plan size (54001) |
| Random queries, tables of 800,000 rows, 256 MB workers, 4 sessions | 60 compared, of which 48 spilled | No wrong answer; one failed with 53200 |

The small random queries came from a generator that was written beside the one in `RandomQueryDifferentialTest` and then
removed; that one took over its row `IN` and its subqueries in join conditions.

The corpus run is a sample, because the whole corpus has millions of queries. Of the five missing files, `evidence/in1`
declares `UNIQUE` columns, and four did not finish in the time allowed. Nine of the 617 have no query that counts. The two
errors are a division by zero and an overflow in an operand of `x / NULL` or `x + NULL`, which PostgreSQL folds to NULL
without evaluating `x`.

## What the runs found

- `count(DISTINCT 1)` over no rows returned 1. The rewrite of `DISTINCT` produced an inner aggregation without keys. The
  random queries found it within 5,000 queries, and the corpus independently.
- TPC-DS 36, 70 and 86 use an output name inside an `ORDER BY` expression, which PostgreSQL refuses. It is accepted where
  no input column has that name, so no result that PostgreSQL defines changes.
- `rank()` retained a whole peer group of a spilled partition, and ran out of memory on a hot sort key. It now carries the
  position of the group's first row.

## A wrong guess

The TPC queries at scale 1 on the smallest workers were expected to test spilling. Only one of 125 spilled, because the
coordinator sizes tasks to fit in memory. Spilling needs work that partitioning cannot divide, so the spill test uses a hot
key, few groups and windows without a partition.

## Open

- `string_agg(... ORDER BY ...)` keeps the values of its groups in memory. With 1,001 groups of 49 MB in total in one task,
  a 256 MB worker fails with 53200.
- Nested correlated subqueries that need a domain copy their outer plan at each level, so the plan can reach its size limit.

## TPC with the smallest pool

With the workers' memory pool set to its minimum of 32 MB (a temporary patch, because the local cluster derives the pool from
the heap), at scale 1, all 125 query files equal DuckDB's results, and 10 of them spill.
