# Queries on other schemas

The engine took 0.3 to 0.4 times DuckDB's time on its own benchmarks, but 0.88 times on other schemas. Range joins, inequality
`ANY` and `ALL`, and `power` of `NUMERIC` timed out at 15 s on 2 million rows. The workloads `clickstream` and `claims` were written
to find such cases, and 28 further single queries probed other functions.

All figures are from two workers of 4 cores on a shared machine with 32 vCPUs and a load average of 40 to 130. Wall times varied
twofold, so the tables give **worker CPU milliseconds**, the least of 2 to 5 runs. A figure marked * includes JIT compilation,
which took 10 to 45% in profiles of the first runs, so a gain below 1.8 times from such a figure is uncertain.

## Joins

| Change | Query | Before | After | DuckDB |
| --- | --- | ---: | ---: | ---: |
| Range index | 2 million rows against 20,000 intervals | Timeout | 323 | 1,332 |
| | The same as `EXISTS` with a computed bound | Timeout | 230 | |
| | `claims` 06, 54 intervals per key | 2,471* | 1,701* | 1,751 |
| `ANY` and `ALL` by extremes | `id < ANY`; `amount > ALL` | Timeout | 39; 140 | 21; 722 |
| Build operands computed per build row, and comparison by estimates without a cast | `claims` 03; 13 | 2,517; 839 | 1,182; 545 | 1,370; 628 |

The range index is part of the hash join, instead of a sort-merge inequality join, so all join types, equality keys, spilling and
shared builds apply unchanged. Its keys are 64-bit prefixes, and the join still evaluates its filter. A running maximum of the
interval ends alone becomes quadratic with one long interval, so there is also a tree of maxima. A probe of 65,536 intervals
needs 16 dependent loads, an estimated 100 cycles when the searches are interleaved; the search is a third of that query's time.

## Windows and percentiles

| Change | Query | Before | After | DuckDB |
| --- | --- | ---: | ---: | ---: |
| Partitions grouped by hashing and a counting sort | `clickstream` 07; 13 | 6,331*; 4,301* | 4,014; 1,954 | 6,230; 3,513 |
| That, and rows beyond a rank bound dropped before the sort | `clickstream` 14; `LATERAL ... LIMIT 1` | 11,161*; 2,851* | 4,761; 855 | 8,260; 959 |
| Percentiles by quickselect on mergeable arrays | `clickstream` 03; 04 | 9,301*; 2,591* | 647; 823 | 905; 1,157 |
| Whole-partition aggregates as a join | `avg(x) OVER (PARTITION BY device)`; `sum(x) OVER ()` | 1,734; 508 | 449; 359 | 864; 376 |
| No shuffle for the constant row of grouping sets | `CUBE` with `count(DISTINCT)` | 12,959 | 5,831 | 2,685 |

A sort compared text keys in each run and again in the merge, about 600 ns per row. Percentiles through windows took 930 ns per
row, and an estimated 280 with the new windows, against DuckDB's 90. Arrays take 65, but one group's array cannot spill, so the
optimizer keeps the windows for large inputs. Two other plans were not built: counting distinct values helps only few values, and
a histogram pass evaluates the input twice.

## NUMERIC and statistics

Each function runs in 128-bit or double-double arithmetic with an error bound, and uses `BigDecimal` only if the bound leaves the
digits or the scale open. No result changes. `DoubleDouble` is mutable, so a row allocates nothing.

| Query on 2 million rows, unless stated | Before | After | DuckDB, in floating point |
| --- | ---: | ---: | ---: |
| `power(amount, 0.5)`; `exp`; `ln` | Timeout; 10.6 s and 8.7 s of wall time on 4 cores | 433; 376; 335 | 88; 63; 60 |
| `sqrt`; `power(1.05, n)`; `round(x::numeric, 2)` | 3,421*; 851*; 1,121* | 200; 410; 211 | 47; 52; 72 |
| `corr` over frames of 31 rows | 14,661* | 3,603 | 1,492 |
| `stddev` of 590,000 groups | 9,301 | 1,115 | 1,079 |
| `floor(amount / 100)`, 12 million rows | 2,394 | 1,632 | 719 |

Correct rounding to 16 or more digits takes an estimated 100 to 200 floating-point operations per row, where DuckDB makes one
library call. These functions therefore remain 3 to 8 times slower; evaluating several rows with SIMD is untried.

## Text

| Change | Query | Before | After | DuckDB |
| --- | --- | ---: | ---: | ---: |
| Bit-state backtracking instead of RE2/J on short ASCII text | `clickstream` 15 | 11,841* | 2,418 | 3,970 |
| Literal prefix search, and one pattern lookup per batch | `~` on 10 million URLs | 4,778 | 2,622 | 1,506 |
| `LIKE` searches for the text before `_` | 10 million URLs | 1,256 | 402 | 2,800 |
| `LIKE` skips NULL rows | `clickstream` 06 | 1,067 | 873 | 688 |

RE2/J only simulates an NFA, and the JDK's engine is neither linear nor leftmost-longest, so neither could be configured for this.

## Without gain

- Dividing 128 bits by a floating-point estimate instead of two schoolbook digits: `claims` 02 took 2,337 and then 2,287 (DuckDB 859). It is
  kept because it is shorter, and rounding shares it. The query costs about 95 ns per quotient.
- A final aggregation table of 48 MB instead of 8 MB: 3 to 4% less on 7 queries. Not adopted.
- Not interning keys again after a partition had many distinct ones, together with faster string comparisons: `claims` 16 took 1,772 and
  then 1,804, although `clickstream` 01 and 02 fell from 2,802 and 3,506 to 2,444 and 2,824. Aggregation by many text keys is bound by
  cache misses and by copying each key in the partial step, the shuffle and the final partitions. It remains near DuckDB's time.

## Result

The geometric mean of wall times against DuckDB fell from 1.29 to 0.73 on `clickstream`, and from 1.28 to 0.63 on `claims`. The
earlier means omit three statements that took over 10 s or would have tested 10^11 pairs. The later build also has the partition cache and
other changes to shuffles. The target, 0.5 with no statement above 1.5, is not met.

## After the redesign of tasks

Two more workloads were written, and at their first runs on 4 busy vCPUs, `music` took 0.55 and `builds` 0.46 times DuckDB's time. In `music`, joins took 0.2 to 0.6 times
DuckDB's time. The slowest statements were decimal division with sums of mixed scales (2.57), `count(DISTINCT)` of text beside other aggregates (1.43), and
millions of groups with a text key (1.0 to 1.06). One answer differed, because DuckDB rounds `coalesce` of `DECIMAL(38, 2)` and `DECIMAL(38, 4)` to two
digits. With a cast, it gives Crossdock's answer.

| Change | Result, on a heavily loaded machine |
| --- | --- |
| Division without branches, still row by row | 53 against 55 ns per quotient: no gain, not adopted |
| `NarrowQuotients`: scales from tables, and a floating-point estimate corrected by the remainder | 24 to 36 against 40 to 52 ns |
| That, and `NarrowDecimals` for casts, sums and products of mixed scales | `11_net_revenue` from 2.57 to 1.79 times DuckDB |
| No comparison after finding a one-byte delimiter, with other changes to aggregation | `06_context_types` from 1.43 to 1.01 |

An exact quotient needs an estimated 70 instructions, where DuckDB has one floating-point division. Statistical aggregates were not changed.

## Hotels

The workload `hotels` has self-joins, set operations, sparse keys and unnested text. It ran on 8 vCPUs without competing load, three times before and three times
after the changes below, alternately; [performance](../docs/performance.md#queries-that-nobody-tuned-for) has the means. **The earlier 0.46 for `builds` did not
hold:** it took 0.71 to 0.80 there. A likely cause is that idle cores cost nothing on an overloaded machine.

A first attempt ended when the benchmark's process reached 43 GB. DuckDB's join order for statement 01 is the suspect, since it alone took seconds.
That statement now has a `LEFT JOIN`, and DuckDB a memory limit.

| Change | Statement | Before, ms | After |
| --- | --- | ---: | ---: |
| A long broadcast build costs every core that waits for it | 05 | 407-474 | 115-118 |
| | 10 | 212-234 | 143-162 |
| `LIKE` with a valid constant pattern cannot fail | 24 | 387-441 | 26-29 |
| `string_to_array` and case conversion on bytes | 25 | 169-189 | 97-98 |
| The first and the last change | 09 | 184-232 | 127-171 |
| Cause unknown | 06 | 75-83 | **101-107** |

The changes were timed together, and are attributed by what each statement uses. 05, 10 and 24 can now use bucketed copies or cached hash tables, and were not
timed without them. In 24, a subquery that could fail below `OR` had made the outer query run twice. `builds` went from 0.74-0.80 to 0.71-0.74.

A broadcast build is still serial: 04 builds 2.3 million rows on one thread of each worker. The other slow statements are 08 (`StrictMath`), 12 (`ntile`
without partitions) and `builds` 09. The per-operator timing had 0.4% of a worker's samples, so it does not explain a rise of 9% in query CPU time.

## First executions

After a start, a first round takes about 4 times a warm one. In one profile, with the tables loaded twice, 40% of the Java samples were in the first compiler's
profiling code, and 10% in the interpreter. Uncompiled Vector API code had only 2%. The guess is that a worker's threads contend for the profile counters.

Workers' CPU-seconds for `hotels` on a busy machine, one run each:

| JVM options | Round 1: C2 | Round 1: other threads | Round 3: other threads |
| --- | ---: | ---: | ---: |
| Default, two runs | 39.6; 39.1 | 58.5; 60.2 | 17.0; 16.7 |
| A: C2 earlier for loops and later for other methods, without load feedback | 17.2 | 57.3 | 17.1 |
| B: no profiles of inlined calls or argument types; and tier 2 while C2 has a queue | 26.9 | 53.0 | 17.0 |
| A, those profiles off, `InlineSmallCode=1000`, six compiler threads and earlier C1 | 21.8 | 48.4 | 19.1 |
| Earlier C1, and no strip mining | 43.8 | 55.6 | 15.9 |
| A later build with `InliningDirectives` and the changes above: default | 16.8 | 33.4 | 13.2 |
| The same with A, and those profiles off | 12.0 | 39.0 | 13.6 |
| The same with those profiles off, and earlier C1 | 16.9 | 36.0 | 12.7 |

A halved the compiler's time, but gains nothing beside the inlining directives, so **no option was adopted**. About 40 CPU-seconds of warm-up remain for two workers.
A new query on workers that have long run other queries was not timed.
