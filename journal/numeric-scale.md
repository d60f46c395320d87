# The scale of computed NUMERIC values

## Problem

A vector had one scale, and PostgreSQL has one per value. At first, quotients, averages, roots and logarithms were rounded to 16
fraction digits, so `1e-10 / 1e15` was 0. The comparisons with PostgreSQL missed it, because they compared `NUMERIC` to 12 digits
and generated only rounded quotients. They now compare values exactly, and the `.slt` files compare the text.

## Options in memory

| Option | Result |
| --- | --- |
| PostgreSQL's rounding, padded to 20 fraction digits; an error if fewer than 10 significant digits remain | Built first (`6420d16`). Quotients below 0.0001 and long products were silently rounded, a small share of a large total and any quotient from 1e18 failed, and 1001 printed with 20 zeros |
| An error whenever PostgreSQL's result has more digits than the type | Not built. It refuses any rate below 0.0001 |
| A scale packed into 128 bits | Not built. It leaves 36 digits, and a product of two quotients has about 40 |
| **A variable-width value with its own scale, only for `NUMERIC` without a precision** | Chosen |

We had guessed that every kernel would need a second form. Most already had a `BigDecimal` path; only comparison, hashing, sums and
variances needed new code. `NUMERIC(p, s)` keeps its kernels.

Seconds for 10 million rows of two `NUMERIC(12, 2)` columns on 2 workers of 2 cores, as the range of three warm runs. The machine
was loaded, and the versions ran one after another.

| Expression | Padded | Scale per value, `BigDecimal` sums | Also 128-bit subtotals, and comparison by estimate first |
| --- | --- | --- | --- |
| `sum(a * (1 - b))` | 0.04-0.06 | 0.04-0.05 | 0.04-0.06 |
| `sum(a / b)` | 0.14-0.17 | 0.36-0.43 | 0.20-0.21 |
| `sum(round(a / b, 2))` | 0.58-0.82 | 0.25-0.26 | 0.23-0.24 |
| `max(a / b)` | 0.18-0.20 | 0.28-0.31 | 0.24 |
| `count(*) FILTER (WHERE a > (SELECT avg(a) ...))` | 0.07 | 0.20-0.21 | 0.14-0.16 |

## Options in tables

| Option | Result |
| --- | --- |
| `decimal(38, 20)` alone | Rounds small values, and cannot tell 1.5 from 1.50 |
| A string | Exact, but other engines see every stored average as text, and statistics prune nothing |
| **`decimal(38, 20)`, and the exact text in a Parquet field that the Iceberg schema omits** | Chosen. It costs a second column, and a value must stay below 1e18. If another engine rewrites a file, its values keep 20 fraction digits |

## Conditional expressions in stored results

A stored `coalesce(amount, 0)` kept the column's type and printed `0.00`, whereas the same query returned `0` to a client.

| Option | Result |
| --- | --- |
| One scale in stored results | Until `20858241`. Text and hashes of the stored value differ from PostgreSQL's |
| A decimal type per column beside the exact text | Not built. It would keep 38 digits, but bounds, partition values and the writer all assume one stored type |
| **The same types in every statement** | Chosen; it deletes a mode of the planner. Such a column is `decimal(38, 20)` for other engines, a value from 1e18 fails with 22003, and its sum is [about 35% slower](bugs/conditional-numeric-gained-zeros.md). A cast to `numeric(p, s)` avoids all three |

Predicates still use one scale, which no comparison can observe.
