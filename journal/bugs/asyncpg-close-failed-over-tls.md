# Closing an asyncpg connection failed over TLS

**Who found it.** An independent model-run test of clients and connectors at f0d47fe.

**How it showed.** Over TLS 1.3, 30 of 30 calls of `close` raised `SSLEOFError`, and so did the end of a pool.

**Cause.** The JDK's `SSLSocket.close` sends the alert `user_canceled` before `close_notify` while the peer's side is open.

**Fix.** The master calls `shutdownOutput` first, which sends only `close_notify`.

**Test.** `ForegroundNodesTest.servesClientsOnlyOverTls`.
