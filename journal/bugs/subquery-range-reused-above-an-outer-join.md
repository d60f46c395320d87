# A subquery's range was reused above an outer join

**Who found it.** An independent model-run test of pruning at 850abea3. No release had the bug.

**How it showed.** Two joins on `coalesce(s.d, DATE '2025-01-05')`, one below and one above a `LEFT JOIN` of `s`, omitted the rows that match the default date.

**Cause.** `SubqueryRanges` cached a range by its expression alone. The outer join adds NULLs to the same columns, so the expression has other values above it.

**Fix.** The cache key includes the plan that supplies the values.

**Test.** `WrongEstimateTest.findsAnotherRangeForTheSameValueAboveAnOuterJoin`.
