# BETWEEN refused a parameter in both bounds

**Who found it.** An independent model-run test of the fixes after 39e6f95, which does not have the bug.

**How it showed.** `time BETWEEN $1 AND $1::date + 1` failed with 42P08. PostgreSQL accepts it.

**Cause.** Both bounds were converted before the first comparison, so the cast gave the parameter its type.

**Fix.** The lower bound is compared before the upper bound is converted.

**Test.** `SqlPlannerTest.lowerBoundDeterminesParameterTypeBeforeUpperBound`.
