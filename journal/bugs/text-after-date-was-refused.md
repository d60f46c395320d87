# `read_csv` refused text that starts with a date

**Who found it.** An independent model-run test of files and exports at 5caccb41, as a lead.

**How it showed.** A column of `10.03.2026 - 12.03.2026` failed as an invalid date. So did `3/15/2026 1:30 PM` with the narrow no-break space that Java and browsers write.

**Cause.** Inference accepted any text after a numeric date, and the parser of SQL literals knows only ASCII spaces.

**Fix.** A value is inferred as a date only if the rest of it parses. `DateFormat` replaces no-break spaces.

**Test.** `CsvInferenceTest.textAfterDateDecidesItsType`.
