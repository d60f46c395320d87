# The shell ignored the root certificate in the mode require

**Who found it.** An independent model-run test of clients and connectors at f0d47fe.

**How it showed.** With `PGSSLMODE=require` and another authority in `PGSSLROOTCERT`, psql refused the master, but `crossdock
sql` logged in.

**Cause.** libpq treats `require` as `verify-ca` if the root certificate file exists, and pgjdbc does not.

**Fix.** The shell passes `verify-ca` if `PGSSLROOTCERT` names a file. Unlike libpq, it does not look for
`~/.postgresql/root.crt` in this mode.

**Test.** `ForegroundNodesTest.servesClientsOnlyOverTls`.
