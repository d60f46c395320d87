# A write made a registered table with a fixed column unreadable for PyIceberg

**Who found it.** An independent model-run test of table writes at 5caccb41, by reading the code.

**How it showed.** After an `INSERT` into a registered table with a `fixed[4]` column, PyIceberg failed with "Cannot promote an binary to fixed[4]". SQL reads every row, and accepts other lengths.

**Cause.** The column is `BYTEA`, and the plan of a write has no length for it.

**Not fixed.** The length would be a new component of plans, with a check of each value and an encoder. Refusing the write would stop `DELETE` on such tables.

**Test.** `ExternalCommitTest.writesAFixedColumnOfARegisteredTableWithItsType` is an expected failure.
