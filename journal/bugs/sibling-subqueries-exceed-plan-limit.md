# 16 correlated subqueries in one select list failed with 54001

**Who found it.** An independent model-run stress test at 39e6f95.

**How it showed.** The sum of 16 subqueries with an inequality exceeded 200,000 plan columns.

**Cause.** Each subquery was attached by an inner join, which the next one's domain had to copy, so each doubled the plan.

**Fix.** A subquery of one row is attached by a left join, which a domain skips. Above 40 plan nodes, the domain of a later condition of `WHERE` reads the source of an earlier domain, and so includes
outer rows that the conditions between them drop.

**Still open.** Such rows could make a partial function fail. Subqueries that have one therefore share a source only above 5,000 nodes. Without that bound, 9 of them
took 18 s; with it, 16 take 1.5 s. Nested subqueries still copy the plan before them. With an inequality at each level, 4, 8 and 20 levels have 94, 314 and 1,742 plan nodes.

**Test.** The last record of `subquery_guards.slt`. `SqlFileTest.plansManyCorrelatedConditions` and `plansManyCorrelatedConditionsThatCanFail`.
`LargeStatementTest.planOfNestedCorrelatedSubqueriesGrowsLinearly` is an expected failure.
