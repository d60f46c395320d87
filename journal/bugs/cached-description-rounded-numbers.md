# pgjdbc rounded numbers to the scale of an earlier execution

**Who found it.** An independent model-run test of clients and connectors at 39e6f95.

**How it showed.** After six executions of `SELECT price * ?` with 2, one with 0.0045 returned 0.09 instead of 0.089955.

**Cause.** The row description had a scale that depends on the parameter's value. The driver caches it and rounds to it. A
table replaced with a larger scale had the same effect.

**Fix.** In a statement with parameters, only unchanged table columns have a type modifier. A changed modifier is 0A000, as
in PostgreSQL, upon which the driver prepares the statement again.

**Test.** `ClientsTest.cachedDescriptionDoesNotRoundNumbers`.
