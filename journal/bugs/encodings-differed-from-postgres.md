# Japanese and Chinese encodings loaded other characters than in PostgreSQL

**Who found it.** An independent model-run test of files and exports at 5caccb41.

**How it showed.** An `SJIS` or `EUC_JP` file gave U+2212 for the full-width hyphen U+FF0D, circled digits were 22021, and names such as `KOI8R` were refused.

**Cause.** PostgreSQL's names were looked up among Java's charsets, whose tables differ.

**Fix.** `TextEncodings` selects the charset that is closest to PostgreSQL 15's `convert` on the codes of one and two bytes, and replaces 8 characters of `EUC_JP` and 19 of `GB18030`.
Five codes of `BIG5`, which PostgreSQL turns into U+FFFD, keep their characters. `LATIN6`, `LATIN8` and the two 2004 encodings have no such charset and stay refused.

**Test.** `FileLoadTest.encodingHasTheCharactersOfPostgres`.
