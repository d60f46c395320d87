# A spilled window with a range of months omitted rows

**Who found it.** An independent model-run test of query results at 39e6f95.

**How it showed.** `count(*) OVER (ORDER BY t RANGE INTERVAL '1 month' PRECEDING)` gave 133,600 instead of 133,921 once the
partition spilled. `FOLLOWING` bounds, and days across a clock change, were wrong too.

**Cause.** A spilled partition assumed that frame bounds never move back. 31 March 00:00 minus a month is earlier than 30
March 23:00 minus a month.

**Fix.** The partition keeps a margin of rows around such a bound: one day for months, and twice the largest clock change of
the zone. Unchanged: such a frame follows its definition, whereas in PostgreSQL a frame start never moves back.

**Test.** `PlanIndependenceTest.spilledWindowKeepsTheRowsOfAFrameThatMovesBack`.
