# The audit log kept comments, literals and misplaced passwords

**Who found it.** An independent model-run test of privacy at 5caccb41.

**How it showed.** The rows of `COPY TO`, `CALL` and `BACKUP` had their comments, and an export had the literals of its query. Three failing statements left an unquoted password.

**Cause.** Those texts were stored unchanged, and only three kinds of statement hid the values of options.

**Fix.** Every text is redacted, at a level that depends on the statement and on its failure. `system.sessions` no longer shows a definition within `EXPLAIN`.

**Numbers.** A later model-run test found an erased phone number in the rows of `COPY TO` and `CREATE TABLE AS`, because only strings were omitted, and no erasure rewrites the audit log.
Numbers are now omitted too, except in statements that have only settings, type parameters or session ids. Earlier rows keep theirs until their retention ends.

**Test.** `ClusterHistoryTest.auditsJobsAndDeniedInsertsWithoutCommentsOrValues` and `auditsTheNumbersOfSettingsButNotThoseOfRows`.
