# A view's own condition quotes a hidden row (open)

**Who found it.** A model-run review of the project's records at 39e6f95.

**How it showed.** The reader of a view with `WHERE NOT EXISTS (...) AND code::int > 0` got 22P02 with the code of a row that the subquery hides.

**Cause.** The converter applies the conjuncts without a subquery first, so the cast runs in the scan.

**Fix.** None. An optimizer rule that kept a fallible conjunct above a preceding subquery had no effect, because the written order is lost
before optimization. A fix belongs in the converter. It must not defer a conjunct that guards a join condition or a subquery against an error.

**Test.** `AccessControlTest.conditionOfViewSkipsRowsThatPrecedingSubqueryHides`, as an expected failure.
