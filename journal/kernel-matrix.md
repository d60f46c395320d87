# Timing every operation against DuckDB

## Problem

Slow paths were found by chance: `smallint + 1` took 70 times DuckDB's time in one query, and a regular expression on Cyrillic text 10 times.
The workload `kernels` now expands a few templates into 387 statements, by type, NULL share, character set and group count, on 4 million rows.
`weblog` has 37 statements on one wide table of 8 million rows. **The engine was tuned on both.** `builds` was not.

The first run of `kernels` also found [a wrong answer](bugs/deviation-of-many-integers-was-zero.md). The matrix omits JSON, arrays and `to_char`,
which DuckDB spells differently, and it has one size unless `--workload-scale` is given.

## Method

Two workers of 4 cores and 7 GB, one master and DuckDB 2.0 on Parquet share 8 vCPUs of an AMD EPYC. Three or four such runs occupied the machine at once.
Derived data, cached hash tables and aggregate reuse were off, the data had a seed that no tuning used, and every answer was compared.
`75268793` and `a4760003` alternated three times. The later commit **also has the new scheduling and planning code**, so a difference is not this work's alone.

| Geometric mean against DuckDB; all three runs | Target | `75268793` | `a4760003` |
| --- | ---: | --- | --- |
| `weblog` with the column cache | 0.4 | 1.33; 1.08; 1.03 | 1.20; 0.97; 1.20 |
| Its sum, s; DuckDB took 4.7 to 7.3 | | 16.3; 13.7; 12.0 | 5.8; 4.5; 4.3 |
| `weblog` without the column cache | 0.6 | 1.71; 2.02; 2.06 | 1.58; 1.66; 1.61 |
| Its sum, s | | 18.5; 18.3; 18.2 | 7.4; 7.2; 5.3 |
| `weblog`, first executions with the cache | 0.8 | 3.6; 3.8; 3.8 | 4.0; 3.9; 5.2 |
| `builds`, never tuned for | 0.4 | 1.02; 0.86; 0.98 | 1.13; 1.11; 0.98 |
| `kernels`, second execution, one run; its sum, s | | 1.15; 45.7 | 1.06; 22.0 |

**Every target is missed. The sums fell by half or more, but the means hardly moved, and the untuned workload did not gain.**

## Changes

Each statement depends mainly on one change. Times are milliseconds, from the runs above. The later run printed only the worst ratios among statements
of over 30 ms, so "not listed" means less than 30 ms or less than 1.9 times DuckDB.

| Change | Statement | Before: ms; ratio | After |
| --- | --- | --- | --- |
| Integer casts test the range once per batch | `i16 + 1` | 226; 20.6 | Not listed |
| | `weblog` 26, uncached | 132 to 216; 6 to 11 | 38 to 55; 2.3 |
| The bounded backtracker accepts any text without surrogate pairs, and marks a loop's positions as one range | A capture in Cyrillic text | 4,487; 12.9 | 515; 2.3 |
| | The same in ASCII text | 770; 3.7 | 468; 3.8, against a faster run of DuckDB |
| The DFA has rows inside multibyte characters, and patterns may be non-ASCII | `(пар\|там)[а-я]+/9` | 2,733; 6.2 | Not listed |
| A single `mode` counts by grouping | 10 groups | 318; 12.6 | Not listed |
| 64-bit `numeric` remainder | `n12 % 7` | 146; 7.9 | Not listed |
| `IN` over a narrow range indexes a table | `i16 IN (...)` | 117; 5.7 | Not listed |
| Integer division through doubles, which vectorizes | `i16 % 7` | 57; 4.4 | Not listed |
| `BoundarySearch` compares one key word at a time, for top-N and sort ranges | `ORDER BY k10, i16, id` with a large offset | 653; 4.9 | Not listed |
| Digits of a batch are added directly when there are many groups | `covar_pop`, a million groups | 987; 6.6 | 602; 6.7: no gain in the ratio |
| Text and wide extremes compare a prefix first | `min(n30)` | 37; 11.3 | 32; 14.5: no gain; DuckDB reads statistics |
| Masks in `greatest` and `nullif` | `greatest(i32_null, i32)` | Below 3.5 | **134; 5.2**, in one run. Not examined; it may be compilation |

These were not timed alone: SIMD validation of UTF-8, SIMD substring search, code point counting by words, `round` of doubles, `translate`, case tables,
and batch division of averages. In a profile of uncached `weblog`, validation then had 3.4% of the samples, and zstd 24.5%.

The validator computes its masks as 64-bit words, so a sequence that crosses a vector is simply read again by the next one. That needs no shuffles or carried state.

## What stands in the way

| Limit | Measurement |
| --- | --- |
| Fixed cost | `count(*)` takes 15 to 27 ms, and took 10 to 19 ms before; DuckDB takes 4. The cause of the rise was not isolated. After 300 executions it took 8 ms. Profiles of the master and a worker were flat. Most of the ten worst ratios of cached `weblog` belong to statements below 45 ms |
| Idle cores | Uncached `weblog` on 4 cores took 1.05 times DuckDB's CPU time, but 1.60 times its wall time |
| zstd on strings | About 1 ns per byte, in both engines. Parquet has no lighter string encoding of similar size, and workers store its pages unchanged |
| Text keys | [100 to 140 ns per row](deferred-aggregation.md#text-keys) in the partial step alone |
| Cold code | No change was made. The new SIMD kernels probably add to it |
| Wide states | A bypassed row of `covar_pop` becomes 31 state columns. Shuffling the input instead needs a reliable group estimate |
| Exact results | `ln` and `sqrt` of `numeric`, and `power` with `StrictMath`, take 3 to 5 times DuckDB's time |
| Top-N aggregation of uniform keys | It scans three times, and its last stage has partitions for 5% of the rows. `weblog` 27 had 16 seeds for a limit of 20, so its second scan could not prune |

Not built: 16-byte string views, grouping by a join's build row, NULL masks as bits, filters on encoded numbers, sorting only the range that an `OFFSET` selects,
and rewriting `sum(x + k)`.

## Streams

No stored hash or state changed. Nexmark q2, q4, q5, q15 to q18 and q21 gave equal results on both commits. Their events per CPU-second varied by up to 60% between three alternating
runs of one commit, and the ranges overlap. The best run of the later commit, which also has new stream code, was 0 to 18% below the best earlier one, so **a regression of that size is not excluded**.
