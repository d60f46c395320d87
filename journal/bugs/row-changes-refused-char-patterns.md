# Row changes refused patterns on CHAR columns

**Who found it.** An independent model-run test of the fixes after 39e6f95, which does not have the bug.

**How it showed.** `UPDATE t SET v = 9 WHERE code LIKE '%d'` failed with 0A000 for a `CHAR(4)` column, and so did `MERGE`.

**Cause.** `CharPadding` records lengths by column. The scan of a row change's target and each `MERGE` clause create new columns.

**Fix.** `RowChangeConverter` copies the lengths to them.

**Test.** `function_results.slt`.
