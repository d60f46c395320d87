# statement_timestamp() did not advance within a transaction

**Who found it.** A model-run comparison of the manual with the source code at 9342cb8.

**How it showed.** Every statement of a transaction got the transaction's start time. The manual called that "the start time of the job".

**Cause.** The function was an alias of `now()`.

**Fix.** The planner replaces the call by the time of the statement's scope, and the plan is not reused. A field in `EvaluationContext`
would have changed the format of stored plans. Outside a transaction block the time equals `now()`.

**Test.** `statement_time.slt`.
