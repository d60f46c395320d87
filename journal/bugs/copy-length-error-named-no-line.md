# A length error of `COPY` named no line

**Who found it.** An independent model-run test of clients, import and export at 39e6f95.

**How it showed.** An over-long `VARCHAR`, or a number too large for `NUMERIC`, failed without a line. The fix showed that
`COPY` also rounded to a scale that `CREATE TABLE AS` had inferred, where `INSERT` fails.

**Cause.** These checks ran after the scan, which had already parsed the number with the column's scale.

**Fix.** `ColumnConstraints` checks each value in the CSV and JSON readers, and the scan keeps all digits for an inferred
scale.

**Test.** `FileDetectionTest.valueThatTheColumnCannotStoreNamesItsLine` and `copyDoesNotRoundToAnInferredScale`.
