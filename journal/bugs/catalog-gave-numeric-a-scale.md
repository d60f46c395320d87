# information_schema gave NUMERIC without a precision the scale 65531

**Who found it.** A model-written upgrade test, which reads the scales of its columns.

**How it showed.** `information_schema.columns` had `numeric_precision` -1 and `numeric_scale` 65531 for such a column.

**Cause.** The view decoded the type modifier -1, which means none.

**Fix.** Both columns are NULL, as in PostgreSQL.

**Test.** `long_numbers.slt`.
