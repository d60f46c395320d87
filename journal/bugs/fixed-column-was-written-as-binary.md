# A write made a registered table with a fixed column unreadable for PyIceberg

**Who found it.** An independent model-run test of table writes at 5caccb41, by reading the code.

**How it showed.** After an `INSERT` into a registered table with a `fixed[4]` column, PyIceberg failed with "Cannot promote an binary to fixed[4]". SQL reads every row, and accepts other lengths.

**Cause.** The column is `BYTEA`, and the plan of a write has no length for it.

**Fix.** The columns of a write's target have the length as a modifier, and the Parquet writer stores `FIXED_LEN_BYTE_ARRAY`. A value of another length is 22023, and an error row of a sink.
The chunks have no bounds, since a truncated one would lack the length. A worker of an earlier release ignores the modifier. `rewrite_data_files` repairs a table once its values have the length.

**Test.** `ExternalCommitTest.writesAFixedColumnOfARegisteredTableWithItsType`.
