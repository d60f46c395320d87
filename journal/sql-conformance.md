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

## TPC with the smallest pool

With the workers' memory pool set to its minimum of 32 MB (a temporary patch, because the local cluster derives the pool from
the heap), at scale 1, all 125 query files equal DuckDB's results, and 10 of them spill.

## Spilling on demand

A small pool does not make small queries spill, because each operator has a guaranteed 1 MB and the coordinator sizes tasks to
fit. The setting `operator_memory_kb` makes a spillable reservation fail above a size. With 64 kB, 110 of the 125 TPC query files
spill at scale 1, and all equal DuckDB's results.

## The full runs

They ran on 19 virtual machines of 8 cores, each with local clusters of its own, in 58 core-hours, and before the changes below.
The random queries used a prototype of that setting, in bytes. The shares are those of a run's last 5,000 jobs.

| Workers | Operator limit | Kills | Compared | Spilled | Retried a task | Differences |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 512 | No | 18,069 | 70% | 0 | PostgreSQL's `last_value` |
| 2 | None | Yes | 18,091 | 0 | 0.2% | A timeout |
| 3 | 16,384 | Yes | 18,064 | 8% | 0.2% | |
| 2 | 512 | Yes | 18,065 | 72% | 0.2% | A timeout |
| 4 | 4,096 | Yes | 18,129 | 19% | 0.2% | |
| 5 | None | No | 18,077 | 0 | 0 | A sum beyond 38 digits |
| 2 | 2,048 | Yes | 28,597 | 29% | 0.2% | |
| 3 | 256 | No | 28,524 | 75% | 0 | |

For `last_value(x) OVER (ORDER BY k ROWS BETWEEN UNBOUNDED PRECEDING AND 2 PRECEDING EXCLUDE TIES)`, PostgreSQL 15 returns NULL
for rows whose frame its own `array_agg` shows as `{1}`. That was not copied. A later run met it again, and agreed once
PostgreSQL was given `EXCLUDE GROUP`, which is equivalent for such a frame; the test now does that.

The whole corpus gave 5,456,189 queries that count, no wrong answer and 27 errors. All 25 that the test printed are a division
by zero or an overflow, and the eight that were read have an operand beside a NULL constant. A strict call with a NULL constant
is now folded to NULL, as in PostgreSQL. The corpus took 10 minutes on 11 machines.

The views were the slow part: 81,520 on up to 16 machines, and 2,160 later on one. At first, most of the time went to the
test's two new connections per view to wait for a commit. With one query for all views, a machine checked about 7 views a second.

## Collecting aggregates

Measured on TPC-H `lineitem` at scale 1, alternately, on a shared machine with a load average above 200, so only large
differences mean anything.

| Change | Before | After |
| --- | --- | --- |
| Percentiles and `mode` select their rows with window functions, which spill. One median | 1.0, 1.8, 3.0 s | 2.0, 2.5, 3.3 s |
| The same, 10,000 groups | 0.9, 1.2, 1.6 s | 1.2, 1.8, 2.9 s |
| `string_agg` partitions its input before it collects. 1,500,000 groups | 0.6, 1.2, 2.7 s | 0.6, 0.7, 3.0 s |
| A two-column `NOT IN` with 1% NULL keys finds candidates in hash chains | Over 10 s | 2.6, 3.7, 4.9 s |

The percentile is slower in memory. It is always rewritten, because a choice by estimate would fail with 53200 when the estimate
is wrong. For `NOT IN`, one hash join per pattern of NULLs was considered; it evaluates the subquery four times even without a NULL.

## Individually written statements

The generators cover only the syntax that they were given, so a model wrote 1,076 distinct statements from the documentation, before
reading the source. They cover joins, subqueries, windows, grouping sets, casts, dates, text, arrays, JSON, row changes, DDL and
transactions; 17 create the tables, which have NULLs, duplicates and up to 300,000 rows. Each ran on two workers and on PostgreSQL 18.
The comparison covers values as text (`double precision` to 10 digits), column names and types, command tags and SQLSTATEs.
The statements are not committed; the fixes have `.slt` tests.

After reading the source, the same author wrote 140 statements aimed at suspected faults, some of them parts of refused statements,
and after the first fixes 54 ordinary analytical queries. These two sets are not independent. Each cell is before → after.

| Outcome | 1,076, from `847bbe4` | 140 | 54 |
| --- | --- | --- | --- |
| Same result | 817 → 842 | 45 → 58 | 49 → 52 |
| Same SQLSTATE | 124 → 125 | 24 → 30 | 0 |
| Other value | 13 → 5 | 11 → 4 | 1 → 1 |
| Other value because an earlier statement ran on one side only | 14 → 1 | 4 → 4 | 0 |
| Other name, type, command tag or SQLSTATE | 13 → 10 | 9 → 9 | 1 → 0 |
| Refused with 0A000 | 39 → 71 | 7 → 18 | 0 |
| Refused with another SQLSTATE | 47 → 12 | 24 → 7 | 2 → 0 |
| Only PostgreSQL fails | 8 → 7 | 16 → 10 | 1 → 1 |
| PostgreSQL times out; equal with a rewrite or more `work_mem` | 1 → 3 | 0 | 0 |

None gave XX000. The worst findings were a `MERGE` that deleted the rows that its unreachable `DO NOTHING` clause named, `nullif` of a
date returning a timestamp, and `'2024-01-01'` accepted as an interval. The two refusals of the last set were a regression of the first
fixes: `date(x)` got its column name and stopped matching `x::date` as a group key.

Of the ten values that still differ, seven are equal numbers with other trailing zeros: four from `CASE`, `COALESCE` or `GREATEST` with a literal,
two from the choice between equal rows of a set operation, and one from `power`, which has PostgreSQL 15's scale. Keeping the literal's scale
would turn `coalesce(amount, 0)` into a `NUMERIC` without a precision, also in tables created from it; that was not tried. The others are the padding of
`CHAR`, `65::"char"`, and `\s` for a no-break space, which depends on the locale.

## A second pass, aimed at the fast paths

A model that had written none of the fixes wrote 1,034 new distinct statements before reading the source, and compared them in the
same way on three workers. About 620 use tables of 300,000 to 600,000 rows with NULLs, duplicates, NaN and a hot key: range joins, `ANY`
and `ALL`, buckets, pruning in three zones besides UTC, `NUMERIC` functions, percentiles and altered columns. Twenty of them, joins and an
aggregation, ran three times in each of eight states: initially, and after two inserts, a zone change, an update, a delete, column
changes and a truncation. They count once. In one run, each worker had 204 partition cache hits and at least 134 hash table cache hits.

| Outcome | Before (`96ca1a6`) | After (`24c06c0`) |
| --- | --- | --- |
| Same result | 972 | 979 |
| Same SQLSTATE | 20 | 20 |
| `regr_avgx(y, x)` is NaN because of a NaN in `y` | 1 | 0 |
| `power` has fewer digits; `power(0.1, 20)` was 0 | 5 | 0 |
| `power` has only more trailing zeros | 3 | 5 |
| `COALESCE` or `CASE` has more trailing zeros | 3 | 0 |
| A later write is rounded to the scale that `CREATE TABLE AS` gave a computed column | 5 | 5 |
| PostgreSQL's floating-point `stddev` is inexact, and varies between runs | 1 | 1 |
| Other value because one `UPDATE` was refused | 7 | 7 |
| Other type, command tag or SQLSTATE | 3 | 3 |
| Refused with 0A000, 4 of them for the date `infinity` | 12 | 12 |
| Refused with another SQLSTATE | 1 | 1 |
| Only PostgreSQL fails | 1 | 1 |

None gave XX000, and no difference came from a join, a cache or pruning.

`power` with an integer exponent now has the larger of the scales of PostgreSQL 15 and 18. The scale of 18 alone was tried first.
It rounds the square of 9999999999.99 to two fraction digits, where the result had been exact.

Three known faults were fixed too: a `USING` column as a group key, an identity cast in grouping sets, and back references with
non-greedy quantifiers. Afterwards, 600 random patterns of that kind all agreed. Of 40 statements aimed at the other changes, two
have other values: `'x'` and `'x'::text` are one key in a `ROLLUP`, and `coalesce(n, 0)` as a group key is padded.

## Open

- A computed `NUMERIC` column of `CREATE TABLE AS` has a fixed scale and rounds later writes; in PostgreSQL it has none. Without a
  precision, every such column would be stored twice and lose the fixed-scale kernels.
- Nested correlated subqueries that need a domain copy their outer plan at each level, so the plan can reach its size limit.
  Both timeouts above have such subqueries over 5,000 outer rows.
- One group of `string_agg` or `array_agg` must fit in memory, as its result must.

## The long runs before the pipelined engine

| Test | Cluster | Result |
| --- | --- | --- |
| TPC-H and TPC-DS at scale 1, 125 query files | 2 workers | All equal DuckDB's results, also with 64 kB per operator, where 110 spill |
| The whole corpus, 622 files | 3 workers | 5,456,189 queries: no wrong answer, and 27 errors |
| Random queries | 1 to 5 workers; operator limits from 256 bytes to none; a worker killed repeatedly in five of eight runs | 165,616 compared: no wrong answer, 2 timeouts of deeply correlated subqueries, and 1 sum beyond 38 digits. With limits up to 512 bytes, over 70% spill |
| Random scripts | 2 workers, and 3 of which one is killed repeatedly; operator limits from 1 kB to none | 4,800 compared: no difference |
| Random views | 2 workers; pauses, and the loss of a worker's disk | 101,980 views, each compared after up to four rounds of events: no difference |

One further random query differs because PostgreSQL 15 returns NULL for `last_value` with `EXCLUDE TIES` over some frames that
end before the current row and are not empty.
