# JSON, regular expressions and other slow kernels

## Problem

On untuned queries, single functions made statements up to 18 times slower than DuckDB. The workload `devices` was written to isolate them,
so its figures are **tuned** ones.

## Results

`bench sql --workloads devices --workload-scale 0.5`, 2 workers of 2 cores on a heavily overloaded machine. Milliseconds, the median of three
alternating warm runs; single runs were within 30% of it, except one of 254 for 146. Each statement depends mainly on one change, but "after" also has
[the new tasks](task-drivers.md). The decimal division, whose kernel is unchanged, indicates their share.

| Change | Statement | Before | After | DuckDB |
| --- | --- | --: | --: | --: |
| JSON paths in one pass | One field | 700 | 195 | 304 |
| | Five paths | 2,829 | 339 | 665 |
| Lazy DFA | Rare matches | 555 | 199 | 222 |
| | A capture in every row | 449 | 413 | 516 |
| Digits of a batch | Statistics | 380 | 185 | 112 |
| | Three sums | 81 | 63 | 55 |
| A scan per `DISTINCT` argument | Beside sums | 200 | 93 | 174 |
| | Four arguments | 518 | 146 | 335 |
| Typed comparison of nullable keys | `DISTINCT` after a join | 244 | 157 | 392 |
| Tables of days | Date as text | 220 | 62 | 112 |
| | Month, weekday and hour | 152 | 84 | 109 |
| Dictionary ranks | Text extremes | 524 | 174 | 280 |
| Sliding frames | Running sum and maximum | 685 | 295 | 988 |
| None | Decimal division | 157 | 138 | 78 |

With [the sorts](parallel-sort.md), the geometric mean against DuckDB fell from 1.57 to 0.75. Common subexpressions, `to_char` into bytes and
the second and third required literal of a pattern were not timed against the old code.

## Decisions

- **Fast paths decline.** The JSON locator hands a document with an error, a repeated or escaped key, or a large exponent to the old operators.
  The DFA does the same at 1,024 states. Errors and corner cases thus have one implementation, and a random test compares the two paths. It
  found that an invalid escape could pass as a low surrogate.
- **JSON chains share a cache per batch, not a subexpression.** Sharing `payload::jsonb` would still normalize the document once, and would
  not reach into `CASE` branches.
- **Sums keep their state bit for bit.** Totals per exponent, or integer moments, would be faster. But they carry between bins, so dropping a
  low bin would depend on the order of rows, or the stored state would change. The digits are instead cut with exact floating-point
  operations that the compiler vectorizes. This applies up to 1,024 groups.
- **`DISTINCT` scans again** only a table whose filter keeps a fifth of it and calls no string function. Otherwise it expands as before.

Reading the moments showed a wrong result: a 128-bit value whose high word equalled the top 11 bits of its low word, such as 2^64 + 2^53, was
taken for its low word.

## Distance from the limits

CPU time per row of the whole statement, on the same overloaded machine. The limits are estimates.

| Kernel | Now | Limit | What remains |
| --- | --: | --: | --- |
| JSON, about 200 bytes | 450 ns | 80 | A branch per token. A SIMD index of the structure would remove it |
| Regex test, about 90 bytes | 260 ns | 10-70 | One dependent load per byte has 83-92%. Several rows at a time would overlap them |
| Four statistics | 113 ns | 20 | Three additions to memory per term (32%), and calls do not share their sums |
| Decimal division and sums | 85 ns | 15 | PostgreSQL's scale is selected per row, and the result has variable width |

## Not measured

No workload that these changes were not tuned for has a result: runs of `claims` and `rides` were stopped before their last round. One worker
of 4 cores was not measured either.
