# 16 correlated subqueries in one select list failed with 54001

**Who found it.** An independent model-run stress test at 39e6f95.

**How it showed.** The sum of 16 subqueries with an inequality exceeded 200,000 plan columns.

**Cause.** Each subquery was attached by an inner join, which the next one's domain had to copy, so each doubled the plan.

**Fix.** A subquery of one row is attached by a left join, which a domain skips. Nested subqueries, and those in successive conditions of `WHERE`, still copy the plan before them.

**Test.** The last record of `subquery_guards.slt`. `SqlFileTest.plansManyCorrelatedConditions` is an expected failure.
