# COPY refused two kinds of unambiguous files

**Who found it.** An independent model-run test of the fixes after 39e6f95, which does not have the bug.

**How it showed.** `COPY` failed for the date `12/25/2020` after 20,000 rows without a date, and for the header `a,b "x"`. PostgreSQL loads both.

**Cause.** A sample without a date order permitted neither order. The check for quotes inside a field also applied to titles and the header.

**Fix.** The month is first if the sample shows no order. A quote inside a title or the header is an error only if the record has several lines.

**Test.** `FileDetectionTest.monthIsFirstIfTheSampleShowsNoDateOrder` and `quoteInsideHeaderIsAcceptedUnlessItJoinsLines`.
