# A binary `COPY` removed U+FEFF from its first value

**Who found it.** An independent model-run test of files and exports at 5caccb41.

**How it showed.** Of two equal documents that start with a byte order mark, the first was stored without it.

**Cause.** Binary rows are stored as COPY text, whose reader removes that character from the start of the input.

**Fix.** `BinaryCopyFormat` escapes the character.

**Test.** `BinaryCopyFormatTest`.
