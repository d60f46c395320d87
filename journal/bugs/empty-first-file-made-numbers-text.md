# Numbers became text if the first file had no value

**Who found it.** An independent model-run test of file imports at 39e6f95.

**How it showed.** `max(parcel_count)` over a directory was `'9'` instead of 120.

**Cause.** Only the first file was sampled, and a column without values was `TEXT`, which accepts everything.

**Fix.** The sample continues with further files while a column has no value. If it stays empty, a later value that is not
text is an error.

**Test.** `FileDetectionTest.firstFileWithValuesSuppliesTheType`.
