# A Parquet export did not read back

**Who found it.** An independent model-run test of files and exports at 5caccb41.

**How it showed.** `read_parquet` returned an exported interval as `BYTEA`, `JSONB` as text, and an average with an extra column `_exact_2_value`. `INSERT ... SELECT *` refused the file.

**Cause.** The export had the layout of a table's data file, without the table properties that explain it.

**Fix.** `RecordedTypes` stores `INTERVAL`, `JSON`, `JSONB` and `SMALLINT` in the footer's key-value metadata. Parquet's own INTERVAL was rejected, because it has no sign and no microseconds.
A `NUMERIC` without a precision is only a `decimal(38, 20)`. Cost: a value with more fraction digits is 22003, and other programs still see an interval as bytes.

**Test.** `FileLoadTest.parquetExportReadsBackWithItsColumnsAndValues`.
