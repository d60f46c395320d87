# The scale of computed NUMERIC values

## Problem

A vector has one scale, and PostgreSQL has one per value. Quotients, averages, roots and logarithms were rounded to 16
fraction digits, an average of sums to 6, and `x::numeric` of a double to 15. So `1e-20::float8::numeric` and
`1e-10 / 1e15` were 0, and `1 / 3.0` had other digits than in PostgreSQL. The comparisons with PostgreSQL missed it, because
they compare inexact numbers to 12 digits and within 1e-15.

## Options

| Option | Result |
| --- | --- |
| A NUMERIC type with a scale per value | Not built. Iceberg has only fixed scales, so `CREATE TABLE AS` and views would still round. Every numeric kernel and aggregate would need a second form, and a comparison with an average would lose its pushdown |
| An error whenever PostgreSQL's result has more digits than the type | Not built. It refuses any rate below 0.0001 and any product of two quotients |
| **PostgreSQL's rounding, padded to 20 fraction digits; an error if fewer than 10 significant digits remain** | Chosen |

PostgreSQL selects a quotient's scale from the operands' first digits in base 10,000: 12 from 10,000, 16 from 1 and 20 from
0.0001. With that rule and 20 fraction digits, the value is PostgreSQL's from about 0.0001 to 10^18. The same was done for
`avg`, the variances, `sqrt`, `exp`, `ln`, `log` and `power`, and the differential test now compares all 20 digits. Literal
operands get an exact type. A cast to `NUMERIC` without a precision never rounds: it keeps the value or fails.

## Costs

- A result from 1e-11 to 0.0001 is rounded at the 20th fraction digit, where PostgreSQL has 24 or more. The average of a
  `BIGINT` is rounded at the 19th, so that it cannot overflow.
- These results have 18 integer digits instead of 22 or more. Five cases of the differential test, such as the average of a
  24-digit value, became error 22003 and were scaled down. Choosing the scale from the declared precision would have kept
  them, but it rounds the small values that wide columns usually hold.
- `10 / x` prints as `3.33333333333333330000`.
