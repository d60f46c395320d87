# Subqueries and guarded conditions failed on rows that should not reach them

**Who found it.** An independent model-run comparison with PostgreSQL at 39e6f95.

**How it showed.** `(SELECT v::int FROM attributes WHERE k = o)` failed with 22P02 for the row of another key. Subqueries also failed in an unreached `CASE` branch, after a true term of `OR`, and for outer rows beyond a `LIMIT`. So did `(kind = 'n' AND v::int > 8) OR (kind = 'm' AND v::int > 8)`.

**Cause.** Decorrelation moved the correlation above projections, and joined a subquery to all outer rows. A common conjunct of a disjunction was moved before its guards.

**Fix.** A subquery with a partial function, such as a division or a cast of text, is joined to a domain of only the outer rows that reach it. That reads the outer input twice. A common conjunct that can fail stays behind its guards, unless it is a join key.

In a scalar or lateral subquery, a barrier keeps a partial function above the correlation that precedes it.
The scans of a guarded uncorrelated subquery are joined to a domain that has one row if any outer row reaches the subquery.

Before a key such as `v::int = outer_v` is computed, a semi join applies the keys that precede it, which reads the outer input once more.

**Later.** A numeric overflow, as in `(SELECT max(w * 2) FROM weights WHERE k = o)`, and a condition of `EXISTS` or `IN` still failed for the rows of other keys. Both now get the domain, if only equalities correlate the subquery. With an inequality, the domain made a `NOT EXISTS` over a million rows quadratic. The cost: such a subquery reads its outer input twice, and the guarded condition no longer reaches the scan.
Testing the condition as a join's residual instead would need no domain, but is quadratic in the rows that share a key.

**Still open.** A possible join key that follows no other, and an uncorrelated subquery with a volatile function or the order of a set-returning one are computed for all rows. The domain is not used against the overflow of a join key, sum or date, in streams, or above an outer plan of 200 nodes, where the copies could exceed the plan's size limit.

**Test.** `subquery_guards.slt`. `SqlFileTest` has further forms.
Its `skipsUnreachedSubqueryWithVolatileFunction` is an expected failure.
