# A list in one column multiplied another column by 1,000

**Who found it.** An independent model-run test of earlier leads at 5caccb41.

**How it showed.** `read_csv` of `1,"3,4",1.250` returned the weight 1250.

**Cause.** The first value of any column that looked like a decimal comma decided for the file, although an inferred column can hold lists.

**Fix.** Unless the delimiter is a semicolon, a value such as `3,4` decides only for its own inferred column. Values that are no list, such as `1.234,5` and `1,05`, and declared columns still decide for all.
Cost: `1.250` in another column of such a file needs `decimal_separator`, and so does `"1,250"` if the delimiter is a comma. The first fix also refused `1,250` beside `1,5` between tabs, which is an ordinary export.

**Test.** `CsvInferenceTest.listInOneColumnDoesNotDecideTheSeparatorOfAnother` and `decimalCommaThatIsNoListDecidesForAllColumns`.
