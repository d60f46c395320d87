# An error after a savepoint closed earlier results

**Who found it.** An independent model-run test of clients and the Iceberg catalog at 39e6f95.

**How it showed.** pgjdbc read with a fetch size. After a savepoint, an error and a rollback to the savepoint, the next fetch
failed with 34000.

**Cause.** The frontend closed all portals whenever the transaction had failed.

**Fix.** A portal records the session's last savepoint. An error closes only the portals that follow the savepoint to which
the session rolls back. A fetch from an earlier one is 25P02 until `ROLLBACK TO`.

**Test.** `ClientsTest.keepsOnlyThePortalsThatPrecedeTheSavepointOfAnError`.
