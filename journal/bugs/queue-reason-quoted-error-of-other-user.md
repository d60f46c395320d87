# queue_reason quoted another user's error

**Who found it.** An independent model-run test of access control at 39e6f95.

**How it showed.** While a superuser's job waited for a retry, every role read its error, with a server path, in `system.jobs`.

**Cause.** Only three column names were listed as private.

**Fix.** `SystemTableReader` lists the public columns of each table and hides all others, so a new column or table is private. The counters of another
role's jobs are now NULL.

**Test.** `PrivilegeTest.hidesQueueReasonThatQuotesError`.
