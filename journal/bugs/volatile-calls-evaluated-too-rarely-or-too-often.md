# Volatile calls ran too rarely or too often

**Who found it.** An independent model-run comparison with PostgreSQL at 39e6f95.

**How it showed.** A correlated subquery that built a random code gave 100 outer rows the same code. A recursive query with `random()` had other rows when a second recursive term read it. `(floor(random() * 2)::int, 0) <= (1, 0)` was false for a quarter of the rows.

**Cause.** Decorrelation saw only the volatile calls above a reference to the outer row. Each iteration of a recursion had its own cache of recursive results. Row comparisons and `OVERLAPS` repeat their operands.

**Fix.** The domain is joined below every volatile call, except those of `WITH` queries and uncorrelated subquery expressions, which `VolatileCalls` records. Such a subquery now does its work for each outer row. All iterations share the recursive results that read no work table. A repeated volatile operand becomes a column, also in a join condition.

**Test.** `volatile_calls.slt`.
