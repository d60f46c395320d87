# An S3 directory marker hid the files below it

**Who found it.** An independent model-run test of clients and connectors at 39e6f95.

**How it showed.** `COPY FROM 's3://bucket/routes/'` succeeded with no rows. The glob `x**/a.csv` also read `xa.csv`, and
`[^a]` matched `a`.

**Cause.** An object with the exact name was returned before markers were excluded. The translation of `**/` also applied
inside a name, and Java's globs negate only with `!`.

**Fix.** A marker, or an empty object with objects below it, is no exact match. Both globs mean what they mean in a shell.

**Test.** `ParquetFileFinderTest`.
