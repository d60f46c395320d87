# A random OFFSET was drawn during planning

**Who found it.** An independent model-run comparison with PostgreSQL at 39e6f95.

**How it showed.** Two references to a `WITH` query with `OFFSET floor(random() * n) LIMIT 1` returned different rows. In a `LATERAL` subquery, all outer rows got the same offset.

**Cause.** Each conversion of the query evaluated the row count to a constant, so the plan looked repeatable.

**Fix.** Below the outermost query, `LimitConverter` keeps a row count that is not repeatable in the plan, as a join with a condition on `row_number()`. That sorts the whole input instead of keeping a top-N.

**Test.** `volatile_calls.slt`.
