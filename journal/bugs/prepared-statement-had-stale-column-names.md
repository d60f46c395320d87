# A prepared statement returned values under stale column names

**Who found it.** An independent model-run test of clients, import and export at 39e6f95.

**How it showed.** After a table was replaced with two columns exchanged, asyncpg returned the price as the weight.

**Cause.** Execution compared only the type OIDs with the statement's description.

**Fix.** It also compares the names, and fails with 0A000, upon which drivers prepare the statement again.

**Test.** `OperationsTest.preparedStatementFailsAfterItsColumnNamesChange`.
