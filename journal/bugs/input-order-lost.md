# A subquery or EXCLUDE discarded the order of a sorted input

**Who found it.** An independent model-run comparison with PostgreSQL at 39e6f95.

**How it showed.** `row_number() OVER ()` and a correlated `LIMIT 1` over a subquery with `ORDER BY x DESC` followed ascending values if `WHERE` had a subquery. A frame with `EXCLUDE CURRENT ROW` did so over `VALUES`.

**Cause.** `LogicalNodes.findOrder` did not find a sort below the join that a subquery becomes. `WindowConverter` ignored the input order for any exclusion.

**Fix.** `findOrder` passes such joins, and windows that keep the order. Only a function that reads a frame without the peers ignores the input order; its frame has at most the current row.

**Test.** `input_order.slt`.
