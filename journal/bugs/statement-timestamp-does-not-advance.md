# statement_timestamp() does not advance within a transaction

**Who found it.** A model-run comparison of the manual with the source code at 9342cb8.

**How it showed.** By reading; it was not reproduced. Every statement of a transaction gets the transaction's start time from
`statement_timestamp()`. PostgreSQL returns the start time of the statement.

**Cause.** `DateTimeFunctions` defines the function as an alias of `now()`, and `EvaluationContext` has no time of the statement.
The generated description of both, "The start time of the job", is accurate only for a durable job or a single statement.

**Fix.** Open, and no fix was tried. `clock_timestamp()` advances.

**Test.** None.
