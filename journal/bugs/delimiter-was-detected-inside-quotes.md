# The delimiter was detected inside quoted values

**Who found it.** An independent model-run test of clients, import and export at 39e6f95.

**How it showed.** Two exported rows whose values had several lines with semicolons were loaded as four other rows.

**Cause.** A candidate scored one point per record, so one that split a quoted value into its lines won.

**Fix.** The score counts lines, and those with a misplaced quote count less. `COPY` never replaces a comma with which
PostgreSQL would load the file.

**Test.** `FileDetectionTest.delimiterIsNotDetectedInsideQuotes` and `CopyRoundTripTest`.
