# A cancel request of an idle connection ended its cursor

**Who found it.** An independent model-run test of the clients at 39e6f95.

**How it showed.** After a cancel request between two statements, the next `FETCH` or `MOVE` failed with 57014. PostgreSQL ignores such a request.

**Cause.** The session cancelled the statement that it had last worked on, which was the cursor's open query.

**Fix.** A request between ReadyForQuery and the next message is ignored. A disconnection and `CANCEL JOB` still end the query.

**Test.** `ClientsTest.ignoresCancelRequestOfIdleConnection`.
