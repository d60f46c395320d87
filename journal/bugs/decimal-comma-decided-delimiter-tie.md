# A decimal comma won a tie between delimiters

**Who found it.** An independent model-run test of fixes, in a comparison with f0d47fe and 39e6f95.

**How it showed.** `read_csv` with `header => false` split `1,5 kg;Kiel` into 1 and `5 kg;Kiel`, and split
`2026-03-01 10:00:00,123|INFO` before its milliseconds. Both older versions asked for the option `delimiter`.

**Cause.** A [typed first column](csv-detection-refused-ordinary-files.md) decided the tie, and the text before a decimal comma is typed.

**Fix.** That rule does not apply to the comma if every comma of the sample stands between digits.

**Test.** `FileDetectionTest.decimalCommaDoesNotDecideBetweenTwoDelimiters`.
