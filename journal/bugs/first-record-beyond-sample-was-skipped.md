# A first record that ended after the sample was skipped

**Who found it.** An independent model-run test of files and exports at 5caccb41.

**How it showed.** With `header auto` and a quoted value of over 1 MB in row 1, a file without a header lost that row.

**Cause.** A sample without a complete record counted as an empty file, whose first line is skipped without the checks of `auto` and `match`.

**Fix.** If the file continues after such a sample, `auto` and `match` are 22P04.

**Test.** `CsvInferenceTest.firstRecordThatEndsAfterTheSampleIsNotSkipped`.
