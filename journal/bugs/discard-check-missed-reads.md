# TRUNCATE, DROP and overwrites lost concurrent inserts

**Who found it.** Independent model-run tests of stored tables and of client histories at 39e6f95.

**How it showed.** A transaction copied a table and discarded it, and committed although another session had inserted a row in between. It happened in three ways:
the copy was a `MERGE`, `UPDATE`, `DELETE` or `REPLACE WHERE`; the other session also replaced the table; or the statement was `CREATE OR REPLACE TABLE`
with a recursive query. A loop of `MERGE ...; TRUNCATE staging` lost 34 of 100 acknowledged rows.

**Cause.** Reads were collected from one of a statement's views of the metadata, but a row change plans in a second one. They were looked up by table id only, and a
missing record passed. `CREATE TABLE AS` was planned without the record of the queries that run during planning.

**Fix.** Every view of a transaction reports each relation that it resolves to `TransactionReads`, which records it by id and by name. The check is staged with the
statement and resolves its tables as the statement does, so it also holds when the last statement of an implicit transaction resolves a name anew. That closed a fourth case:
`CREATE TABLE IF NOT EXISTS t ...; copy t; TRUNCATE t` in one query truncated the table that another session had created meanwhile. These transactions now fail with 40001.

**Test.** `TransactionConflictTest.discardAfterAReadConflictsWithAnInsert`, `discardAfterAReadConflictsWithAReplacement` and
`lastStatementDoesNotDiscardATableThatAnotherTransactionCreatedFirst`; `TransactionInterleavingTest`.
