# Aggregates that do not depend on order

## Problem

A retry must return what a failure-free run would, but rows and partial states arrive in any order, and a partial aggregation
flushes whenever memory is short. In a prototype, ten orderings of 8M doubles gave ten different plain sums. Checked 64-bit
integer sums have the same fault: one order overflows and another does not.

## Choices

| Aggregate | Options | Choice and reason |
| --- | --- | --- |
| Integer and decimal sums | 128 bits per group; 64 bits and a carry | A 62-bit word, and a 128-bit carry that is allocated on first use. 128 bits would double the state, and still overflow in some orders for `numeric(38)` |
| Floating-point sums | Sort first; an accumulator over all 2,098 bits; bins on a fixed grid | Three bins of 40 bits, 32 bytes per group. The prototype took 3.6 to 7.5 ns/row with 1,000 groups, against 0.9 to 1.4 for a plain sum, and gave one bit pattern |
| Variance and regression | Welford's update; power sums | Power sums in five bins, with each product split by `fma`. Welford's result depends on order, and plain power sums cancel |
| `approx_percentile` | t-digest or KLL; a logarithmic histogram | The histogram: merging is addition. The other two depend on order |
| `any_value` | The first value; the minimum | The minimum, so that its stage stays determinate |

The prototype's bin totals could overflow after 2^24 rows, and the obvious fix was to carry from one bin into the next. That
would break reproducibility: a low bin is discarded when a larger value arrives, so whether it had carried by then depends on
order. Each bin has its own carry instead.

## Cost

Variance is finished in `BigDecimal`. `stddev` over 6.3M groups of 50M rows took 11 s on 8 cores of a loaded machine, against 3 s
for `string_agg` over the same groups.
