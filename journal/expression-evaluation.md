# Expression evaluation

## Problem

Most queries are short, so the cost of preparing an expression counts as much as its cost per row. Results and errors must
be PostgreSQL's: overflow is an error, and `CASE WHEN x <> 0 THEN 1 / x END` must not fail.

## Options

| Option | Figures | Outcome |
| --- | --- | --- |
| A generated class per query | In an earlier prototype, a fused TPC-H Q1 class needed 36 to 43 million rows to make up for its JIT compilation against precompiled kernels, and was at most 1.3 times as fast after that | Rejected |
| Kernels that take a selection vector, in a variant per input encoding | Each binary kernel needs flat, constant and dictionary variants of both operands, with and without a selection | Rejected without a measurement, for its size |
| Dense kernels over flat arrays | Below | Chosen |

An evaluator returns a dense vector for the selected rows. Only the leaves handle selections and encodings:

- A column gathers the selected rows. Strings are gathered as ranges, without a copy.
- A literal is expanded to a flat vector once, so a constant operand costs one more load from the L1 cache.
- The largest subexpression that reads one column is evaluated once per dictionary entry. If an entry fails, the dictionary is
  not used, because no selected row may refer to it.
- A strict kernel runs over NULL rows too if it is cheap. If it then fails, it runs again without them. Other kernels see only
  the rows that are not NULL. No kernel has a NULL test in its loop.

## Measurements

One core of a 32-core AMD EPYC with AVX-512, JDK 25, batches of 4,096 flat rows, median of 7 runs in one process. The load
average was 76, so differences below a factor of 2 are noise.

| Expression | ns per row |
| --- | --- |
| `integer > constant`, half of the rows selected | 0.14 |
| `bigint > constant`, half of the rows selected | 0.21 |
| Both, with `OR` | 4.6 |
| `text = constant` | 3.1 |
| `text LIKE '%word%'`, 80% NULL | 11 |
| `bigint + bigint` | 0.26 |
| `a * (1 - b) * (1 + b)` of `numeric`, with a 128-bit result | 1.6 |
| `numeric / numeric` | 23 |
| `CASE WHEN integer > constant THEN 1 ELSE 0 END` | 0.29 |
| `date_trunc('hour', timestamp)`, input grouped by hour | 0.43 |

The first version found the rows that a `CASE` branch or an `OR` term had taken by walking two selection vectors together. Each
step depended on the one before and had an unpredictable branch: 5.6 ns per row for `CASE WHEN .. THEN 1 ELSE 0 END` and
10.8 ns for `OR`. Both now test a byte mark per row, and that form of `CASE` has its own evaluator.

## NUMERIC has a static scale

PostgreSQL stores a scale with each value and chooses the scale of a quotient from the operands' values. A vector of 64-bit or
128-bit integers needs one scale per expression. Sums, differences and products keep PostgreSQL's scale. A quotient has 16
fraction digits, which is what PostgreSQL gives for most quotients above 1; for smaller ones it gives 20 or more. A scale of 20
would leave 18 integer digits, and would need more than one 64-bit multiplication to scale the dividend.

## Regular expressions

`java.util.regex` backtracks, so one pattern could hold a CPU thread indefinitely, and it prefers the first alternative where
PostgreSQL prefers the longest match. RE2/J has neither problem. It costs about 160 ns per 14-byte string, and it cannot match back
references or lookaround, which are refused.
