# add_files accepted columns that Iceberg stores differently

**Who found it.** An independent model-run test of clients and the Iceberg catalog at 39e6f95.

**How it showed.** Spark read added timestamps in milliseconds or nanoseconds as the years 1970 and 57972. A `JSONB` column
returned the unnormalized text of an added JSON column. The directory `rate=1.50` failed with XX000 for a `NUMERIC` column
without a precision.

**Cause.** The import compared SQL types, which a scan of Crossdock converts, and ignored how the file stores them. Iceberg
stores times in microseconds, and has no unsigned, 16-bit floating-point or 12-byte interval type. A partition value has the
fixed scale 20, and no place for the scale of each value.

**Fix.** All of these are 42804, and the message says how to copy the rows. Converting the directory value would have changed
1.50 to another text, and a file's decimal column is refused for that reason too. Files that were added earlier stay
readable. INT96, which Spark writes by default, is still accepted, although PyIceberg fails on it.

**Test.** `AddedFileTypeTest`.
