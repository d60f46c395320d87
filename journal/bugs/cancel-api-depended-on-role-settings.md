# The status of POST /api/cancel depended on the role's settings

**Who found it.** An independent model-run test of access control at 39e6f95.

**How it showed.** With `client_min_messages = warning`, an idle job gave 200 instead of 409. With `default_transaction_read_only = on`, a running
query gave 503.

**Cause.** The request runs `CANCEL JOB` in a session with the role's settings, and reads its notice.

**Fix.** An HTTP session overrides these settings and the isolation level.

**Test.** `HttpEndpointsTest.cancelStatusIgnoresRoleSettings`.
