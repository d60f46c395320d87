# `COPY` kept quotes that start inside a field

**Who found it.** An independent model-run test of clients, import and export at 39e6f95.

**How it showed.** `1, "Kiel"` stored the quotes.

**Cause.** Commons CSV implements RFC 4180, in which a quote opens only at the start of a field. It also drops spaces after a
closing quote, and does not report whether a field was quoted.

**Fix.** `CsvParser` implements PostgreSQL's grammar, and replaces the library and the reader that translated escapes for it.
A quote after other text is an error: PostgreSQL's reading would merge two rows that each have an inch mark.

**Test.** `FileDetectionTest.quoteInsideFieldIsNotStored`.
