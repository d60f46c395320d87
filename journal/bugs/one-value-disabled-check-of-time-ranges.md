# One range across midnight turned a column of time ranges into instants

**Who found it.** An independent model-run test of files and exports at 5caccb41.

**How it showed.** Beside `22:00-06:00`, the value `2026-03-15 10:00-12:00` was 22:00 UTC in `read_csv` and `read_json`.

**Cause.** A column was refused only if all its values were ascending ranges of one spelling.

**Fix.** The vote is deleted. Each value with two times of one form after a space is an error in an inferred column.
Cost: `2026-03-15 10:00-05:00` needs `columns`; a `T` or seconds make it an instant. `FileDetectionTest` expected that spelling to be read, and now expects the error.

The fix also refused PostgreSQL's own output for early times, such as `1850-03-15 03:00:00-04:56:02`. Up to 1972, an offset with seconds is now an offset.

**Test.** `CsvInferenceTest.historicalOffsetIsNoTimeRange` and `FileLoadTest.ambiguousZoneOffsetIsAnErrorInAnyRowOfAnInferredColumn`.
