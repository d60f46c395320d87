# NULL in a required nested field failed only in the deferred write

**Who found it.** A model-run review of the fix for lost errors of deferred inserts.

**How it showed.** In a transaction, a parameterized `INSERT` of `{2,NULL}` into a registered table whose list elements are required
returned `INSERT 0 1`. The error was left to the later write, from which a savepoint cannot recover.

**Cause.** The insert buffer checked `NOT NULL` only for top-level columns.

**Fix.** It also checks elements, map entries and row fields.

**Test.** `ExistingDataTest.parameterizedInsertFailsAtOnceForNullInARequiredElement`.
