# Debezium's JSON null became SQL NULL

**Who found it.** An independent model-run test of connectors at 5caccb41.

**How it showed.** `'null'::jsonb` was NULL, and an update of a `NOT NULL` column was invalid.

**Cause.** The document was written raw into the converted message, where `null` means SQL NULL.

**Fix.** `MessageJson` writes a reserved string with NUL characters for it, which a `JSON` or `JSONB` column reads as the JSON value.

**Test.** `ChangeSourceTest.jsonNullIsNotSqlNull`.
