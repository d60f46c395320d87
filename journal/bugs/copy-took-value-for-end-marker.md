# `COPY` took an escaped value for the end marker

**Who found it.** An independent model-run test of `COPY` round trips at 39e6f95.

**How it showed.** A last row whose only value was `\.` was omitted. A U+FEFF at the start of the first value was lost too.

**Cause.** The reader compared the parsed field with the marker, not the line. The writer did not protect a leading U+FEFF.

**Fix.** The parsers mark the end marker, and `COPY TO` quotes or escapes a leading U+FEFF. Options that cannot be read back,
such as the text delimiter `n`, are refused as in PostgreSQL, and `ENCODING 'UNICODE'` is UTF-8.

**Test.** `CopyRoundTripTest` and `FileDetectionTest.optionsMeanWhatTheyMeanInPostgres`.
