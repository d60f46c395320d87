# A Parquet export did not read back

**Who found it.** An independent model-run test of files and exports at 5caccb41.

**How it showed.** `read_parquet` returned an exported interval as `BYTEA`, `JSONB` as text, and an average with an extra column `_exact_2_value`. `INSERT ... SELECT *` refused the file.

**Cause.** The export had the layout of a table's data file, without the table properties that explain it.

**Fix.** `RecordedTypes` stores `INTERVAL`, `JSON`, `JSONB` and `SMALLINT` in the footer's key-value metadata. Parquet's own INTERVAL was rejected, because it has no sign and no microseconds.
Cost: other programs still see an interval as bytes.

**Regressions of that fix.** A directory with exports of both releases was 42804, and so was `add_files` of exported JSON into `TEXT`. `ParquetTypes` now unites JSON with text as text, and 16 fixed bytes with an interval.
Writing a `NUMERIC` only as `decimal(38, 20)` made `1/30000.0` fail with 22003. Rounding would lose digits, and a scale that fits the data needs a second pass.
So the export writes the exact copy again, but its footer lists it only if a value was rounded, and `read_parquet` returns it in place of the decimal, also for earlier exports.
Cost: the unused chunks stay in the file.
During a rolling upgrade, a worker of 5caccb41 still returned the rounded decimal, so a filter on the exact value found no row. That release finds the exact copy only by field id, which `read_parquet` now gives the column.
If the files have the column at different positions, no id fits, and such a worker rounds as its release did.

**Test.** `FileLoadTest.parquetExportReadsBackWithItsColumnsAndValues`, `parquetExportKeepsAllFractionDigits`, `exactCopyIsReadByFieldIdIfAllFilesAgree`, `exportsWithAndWithoutRecordedTypesAreReadTogether` and `exportedJsonIsAddedToTextColumn`.
