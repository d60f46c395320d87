# A condition failed on rows that a MATERIALIZED query does not return

**Who found it.** An independent model-run comparison with PostgreSQL at 39e6f95.

**How it showed.** `WITH w AS MATERIALIZED (SELECT ... JOIN ...) SELECT * FROM w WHERE v::int > 0` failed with 22P02 for a row that the join
drops. So did a `WITH` query with two references, and a subquery with `OFFSET 0`.

**Cause.** The parser discarded the keyword, and the optimizer moved the condition into the scan.

**Fix.** These queries end in the barrier that views have. A condition that can fail no longer precedes their joins, which can make them
slower; this was not timed.

**Test.** `subquery_guards.slt`.
