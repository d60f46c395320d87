# pgjdbc could not bind a `PGInterval`

**Who found it.** An independent model-run test of clients and connectors at 39e6f95.

**How it showed.** `setObject` failed with 42883.

**Cause.** The driver's lookup of a type by name calls `pg_is_other_temp_schema`, which was missing.

**Fix.** The function is a catalog macro.

**Test.** `ClientsTest.bindsPgInterval`.
