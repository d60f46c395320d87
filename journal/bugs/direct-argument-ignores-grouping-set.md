# The direct argument of an ordered-set aggregate ignored the grouping set

**Who found it.** An independent model-run comparison with PostgreSQL at 39e6f95.

**How it showed.** `percentile_cont(g / 2.0) WITHIN GROUP (ORDER BY v)` with `GROUP BY ROLLUP (g)` returned 40 instead of NULL in the total row.

**Cause.** Direct arguments are evaluated on the input rows, where `g` is not NULL yet.

**Fix.** This rare form fails with 0A000. A key that every grouping set has is still accepted.

**Test.** `extensions.slt` and `function_results.slt`.
