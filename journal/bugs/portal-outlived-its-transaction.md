# A portal outlived its transaction

**Who found it.** An independent model-run review of the client protocol.

**How it showed.** A suspended named portal returned more rows after `COMMIT; BEGIN` in one message or pipeline, where PostgreSQL gives 34000.

**Cause.** Portals were closed only at the end of a message or at Sync, and only if no transaction was open then.

**Fix.** `COMMIT`, `ROLLBACK` and `ROLLBACK TO SAVEPOINT` close the portals that they end.

**Test.** `ClientsTest.closesPortalsWithTheirTransaction`.
