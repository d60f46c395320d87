# A portal saw the changes that followed its Bind

**Who found it.** An independent model-run test of clients and connectors at f0d47fe.

**How it showed.** In one transaction, asyncpg opened a cursor over a table, deleted the rows, and then fetched none.
PostgreSQL returns them all.

**Cause.** A portal started its query, and so took its snapshot, at the first Execute message.

**Fix.** A named portal of a query starts at Bind. Its first Execute then costs one more quorum read, as every later one
does. The unnamed portal, and a portal of the SQL statement `EXECUTE`, still start at Execute.

**Test.** `ClientsTest.servesCurrentPythonClients` with `asyncpg_client.py`.
