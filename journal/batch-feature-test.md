# An independent test of derived data and batch features

A model that had not written these features tested 08d80972 on 3 masters and 3 workers of 700 MB, as processes.

| Subject | Method | Result |
| --- | --- | --- |
| Derived data | About 7,000 queries against PostgreSQL in 5 seeds: all join kinds, mixed key types, NULL keys, row and column changes, savepoints, rollbacks, repartitioning, time zones, spills, killed and paused workers | Equal. The counters showed bucketed copies in 752 query pairs, key indexes in 283, partial aggregates in 385 and sorted copies in 30 |
| Erasure | `grep` in the workers' directories | Values outlived [a dropped table](bugs/derived-data-outlived-dropped-table.md) and [a pause](bugs/paused-worker-kept-erased-value.md) |
| Group commit | 24 writers with invalid rows, timeouts and cancellations, beside row changes, maintenance and two master kills | 3,822 acknowledged rows; none lost or repeated, and none of 1,695 rejected ones visible |
| Reused analysis | 15 queries between changes of grants, functions, tables and settings | None stale. Unlike in PostgreSQL, a schema without `USAGE` in `search_path` gives 42501, which hid the later steps |
| `COPY` | 200,000 rows of 20 columns through CSV, text, binary, JSON and Parquet, and 70 unusual spellings | [Times were not rounded](bugs/copy-did-not-round-times.md) |
| Job scripts and `AFTER` | 53 runs of a chain of 4 jobs; three masters were killed after 28 of them had been queued | Each statement once |
| Extensions | About 110 statements | [Repeated and dropped arguments](bugs/macros-repeated-and-dropped-arguments.md) |

One seed's time travel differed because the test renamed columns first: `FOR VERSION` reads a snapshot's first names, as documented.

## Speed against DuckDB

20 million rows, one worker of 4 cores, and DuckDB with 4 threads on a Parquet file. Milliseconds of runs 2 to 4, alternating, at a load average near 100.
Crossdock had its columns in memory, and reused no aggregates or copies.

| Query | DuckDB | 08d80972 | After | Change |
| --- | ---: | ---: | ---: | --- |
| `try_cast` of text to `integer`, 10% invalid | 489-543 | 20,287 (one run) | 211-292 | A kernel that yields NULL, and rejects letters without an exception |
| `try_cast` to `date`, 1 million rows, 97% invalid | 229-289 | 4,581-4,820 | 548-809 | The same kernel; data errors have no stack trace |
| `try_cast` of `bigint` to `integer`, 2 million rows, half invalid | 92-125 | 3,382-4,193 | 22-36 | A range check |
| `max_by`, 2,000 groups | 152-177 | 660-850 | 73-124 | Keys are ranked first, and only the best rows copied |
| The same with ascending keys | 159-189 | 885-978 | 346-389 | The same; every batch replaces each group's row |
| `max_by`, 1 million groups | 624-892 | 1,574-1,717 | 1,320-1,611 | The same |
| A `STRICT` function | 118-169 | 691-797 | | Not timed and reverted: `num_nulls` by column, in the commit "Back off copies of often replaced tables, and count NULLs by column" |
| `count_if` | 76-91 | 54-72 | | |
| `QUALIFY row_number() = 1` | 558-625 | 262-341 | | |
| `approx_percentile`, 2,000 groups | 654-798 | 1,283-1,411 | | |
| `COPY` of 4 million rows to Parquet | 528-644 | 1,045-1,075 | | |

`try_cast` had bisected a failing batch, and compiled the cast again after each exception. It still does for nested types, JSON, a declared time precision and
other conversions of numbers. On 10,000 rows and a new cluster, the queries took 22 to 172 ms, and DuckDB's 3 to 18 ms.
