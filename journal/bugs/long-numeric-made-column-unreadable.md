# A NUMERIC with 2,000 fraction digits made its column unreadable

**Who found it.** An independent model-run test of streams at 39e6f95.

**How it showed.** One event with `1e-2000`, or about 100 updates by an interest factor, committed. Every later read of that file's column failed with 22P02.

**Cause.** Data files hold the exact value as text. The parser refused more than 2,000 characters, while a value can have 16,383 fraction digits.

**Fix.** The parser's limit is the length of the longest `NUMERIC`. Refusing the write instead would have left existing files unreadable. Casts from text and `COPY FROM` use the same parser.

**Test.** `long_numbers.slt`.
