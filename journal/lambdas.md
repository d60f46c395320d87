# Lambdas, and the abbreviations of other systems

## Problem

Analysts rewrote `transform(a, x -> ...)` as `ARRAY(SELECT ... FROM unnest(a))`. On 5 million rows that took 8.6 s, against 0.1 s for DuckDB's lambda, because each row becomes a group of an aggregation.

## How a plan holds a lambda

About 30 classes walk expressions, and they assume that a subexpression can be moved wherever its columns are available. The options were compared by reading those classes; only the last was built.

| Option | Outcome |
| --- | --- |
| Parameters are columns, and the body is a child | Every search for columns finds the parameters. Pruning, pushdown and decorrelation would each need a case |
| Parameters are their own leaves, and the body is a child | `column + x` looks like an expression of one column, so the sharing of subexpressions and the dictionary evaluator would move it out of its scope |
| A new kind of expression | Seven classes take "is a call or a cast" for "can fail" or "depends on the session", and would silently miss it |
| **A call with a closed leaf** | The body reads only numbered variables, and the captured columns are further arguments. No rewrite enters the body. `containsMatch` does, so errors and session dependence are still found |

`now()` is captured like a column, because the stream planner replaces it. Volatile functions are refused: the converter computes a repeated volatile operand once per row, which would be wrong per element.

Ten functions reduce to three: transform, filter and reduce. The first two evaluate the body on batches of 4,096 elements of many rows. Reduce evaluates step n for all rows that have an nth element,
so one row with a very long array runs at one element per batch.

A parameter is identified by its nesting depth, so that equal text matches as a grouping key. Depth alone is wrong after a user function is inlined: in `transform(m, y -> f(a, y))`, a lambda in the body of `f`
has the same depth and would bind `y`. The identity therefore includes the depth of calls.

## New names and old user functions

Built-in functions used to win over user functions, and `CREATE FUNCTION year(...)` was valid. A new built-in `year` or `date_diff` would have changed the results of existing views silently.
So the new scalar names are looked up among user functions first. New functions cannot take them: otherwise a role with `CREATE` on a schema could change the filter of another role's view.

## Rewrites instead of operators

| Construct | Plan | Limit that follows |
| --- | --- | --- |
| `PIVOT` | Filtered aggregates and `GROUP BY ALL` | The values must be listed |
| `UNPIVOT` | An unnest of indexes, and a `CASE` for each value | An unnest of the values themselves would flatten array columns |
| `DISTINCT` in a window | A `row_number` by the arguments, and a filter on the first occurrence | The frame must start with the partition. Two sorts |
| `UNION BY NAME` | Each input validates the other early, to learn its names | An untyped literal is already text |
| `year(t) = 2026` | A range of `t`, so files are skipped | |

`max_by(x, y, n)` was left out. As a slice of an ordered `array_agg` it would hold the whole group in memory.

## CPU time against DuckDB 1.5.1

3 million rows in Parquet, with arrays of 0 to 8 integers; two threads each; the least of three executions, in CPU milliseconds. The machine was saturated by other work, so only large ratios mean something. All answers were equal.

| Statement | Crossdock | DuckDB | Remark |
| --- | ---: | ---: | --- |
| `transform`; `filter`; `reduce` | 942; 1,005; 1,218 | 412; 527; 606 | `cardinality(a)` alone takes 793: the reader of nested columns is the gap, not the lambda |
| `array_sort`; `array_distinct`; `map` | 1,539; 1,749; 782 | 1,180; 1,563; 2,403 | |
| `PIVOT`; `UNPIVOT` | 34; 382 | 60; 241 | |
| `count(DISTINCT) OVER` | 521 | 127 | Two sorts |
| `year` and `month`; `date_diff` of hours; of months | 43; 66; 319 | 63; 84; 316 | |
| `try(100 / k)` with 10% zeros | 8,765, then **85** | 35 | First by bisecting each batch that threw. Now a zero divisor and a failing cast give NULL directly, where every enclosing operator is strict |
| `regexp_extract_all`; `levenshtein`; `median` | 1,304; 1,784; 90 | 1,566; 1,663; 30 | |
| `json_extract_scalar` | 3,025, then **1,078** | 625 | A chain over `try_cast` missed the evaluator's single pass. A column is now validated beside the chain |
| `JSON_TABLE` of 500,000 documents | 6,893 | 204 | Against `unnest(json_extract_string(...))`. The path interpreter normalizes each document and each item again. Not fixed |

## What an independent tester found

| Find | Wrong assumption | Now |
| --- | --- | --- |
| `count(DISTINCT x)` exceeded `count(*)` over the same `ROWS` window | That an extra sort key only chooses among valid orders of peers. All functions of a window must share one order | Refused |
| `try` in a user function caught the errors of the caller's argument | That inlining keeps the meaning | Refused |
| `SHOW CREATE VIEW` omitted the column list | That the stored query includes it | Printed |
| `UNION BY NAME` in a recursion was an internal error | | Refused |
