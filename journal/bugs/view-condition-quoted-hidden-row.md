# A view's own condition quoted a hidden row

**Who found it.** A model-run review of the project's records at 39e6f95.

**How it showed.** The reader of a view with `WHERE NOT EXISTS (...) AND code::int > 0` got 22P02 with the code of a row that the subquery hides.

**Cause.** The converter applied the conjuncts without a subquery first, so the cast ran in the scan. A join key, an aggregate below `HAVING` and
the first of two conditions see hidden rows in any plan.

**Fix.** An optimizer rule was tried first, and had no effect because the written order was already lost. Now the converter puts a view's partial
functions that follow its subqueries above a barrier, unless they can guard a join key.

No order protects the other forms. For a reader that cannot act as the view's owner, `ErrorRedaction` therefore wraps each expression of the view that can fail.
The worker keeps the SQLSTATE and replaces the message, so the system tables do not get the value either. Such a reader also loses the message for a visible row.

**Test.** `AccessControlTest.conditionOfViewSkipsRowsThatPrecedingSubqueryHides` and `errorOfViewExpressionQuotesNoValueToReader`.
