# The checks of the header and the delimiter refused ordinary files

**Who found it.** An independent model-run test of fixes, which compared 392 statements with 39e6f95.

**How it showed.** `read_csv` failed with 22P04 for headers above only codes or categories, such as `Tracking` above `1Z000001`, and for
`1,a;b` without a header or below a title with a semicolon. 39e6f95 read these files correctly.

**Cause.** Only numbers, dates, Booleans and letter case distinguished values from a header, and nothing decided a tie between delimiters.

**Fix.** A column of codes or of repeated categories also indicates a header, and so do more common names. The preferred delimiter
wins a tie if only it gives a typed first column. A later delimiter never wins, because `1|2,Kiel` would be split at the bar. Words that are
often values, such as `driver` and `customer`, are not common names. The cost is that a first row of data is taken for the header, as at
39e6f95, if it is the only exception in such a column. A header of the same form as its rows still needs `header => true`.

**Test.** `FileDetectionTest.headerIsRecognizedAboveCodesOrCategories` and `typedFirstColumnDecidesBetweenTwoDelimiters`.
