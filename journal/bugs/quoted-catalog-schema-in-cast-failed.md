# A cast to a type in the quoted schema pg_catalog failed

**Who found it.** An independent model-run test of clients and connectors at f0d47fe.

**How it showed.** asyncpg's `copy_from_query` with an argument failed with 42704.

**Cause.** asyncpg casts each argument to a name such as `"pg_catalog"."int8"`, and the parser skipped only the unquoted
schema.

**Fix.** The parser skips either spelling.

**Test.** `ClientsTest.servesCurrentPythonClients` with `asyncpg_client.py`.
