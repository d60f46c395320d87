# Subqueries and guarded conditions failed on rows that should not reach them

**Who found it.** An independent model-run comparison with PostgreSQL at 39e6f95.

**How it showed.** `(SELECT v::int FROM attributes WHERE k = o)` failed with 22P02 for the row of another key. Subqueries also failed in an unreached `CASE` branch, after a true term of `OR`, and for outer rows beyond a `LIMIT`. So did `(kind = 'n' AND v::int > 8) OR (kind = 'm' AND v::int > 8)`.

**Cause.** Decorrelation moved the correlation above projections, and joined a subquery to all outer rows. A common conjunct of a disjunction was moved before its guards.

**Fix.** A subquery with a partial function, such as a division or a cast of text, is joined to a domain of only the outer rows that reach it. That reads the outer input twice. A common conjunct that can fail stays behind its guards, unless it is a join key.

**Still open.** The optimizer moves a condition on the subquery's table alone into its scan, and an uncorrelated subquery runs even if no row reaches it. The domain is not used against numeric overflow, in streams, or above an outer plan of 200 nodes, where the copies could exceed the plan's size limit.

**Test.** `subquery_guards.slt`. The expected failures of `SqlFileTest` show open forms.
