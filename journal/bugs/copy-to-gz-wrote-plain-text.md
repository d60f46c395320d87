# `COPY TO` a `.gz` path wrote plain text

**Who found it.** An independent model-run test of clients, import and export at 39e6f95.

**How it showed.** The exported file could not be read under its name.

**Cause.** Only the reader examined the suffix.

**Fix.** The writer uses the reader's test, and compresses.

**Test.** `FileDetectionTest.exportWithGzipSuffixIsCompressed`.
