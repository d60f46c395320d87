# A glob skipped a matching directory

**Who found it.** A model-run test.

**How it showed.** `read_parquet('dir/*.parquet')` omitted the rows of `dir/x.parquet/`, which Spark had written.

**Cause.** A blob store lists only files, and the glob had to match a whole path.

**Fix.** A matching directory is read like a directory argument. For `dir/*` alone, that would silently add `dir/backup/` to existing
queries, so a glob that ends with `*` fails if it matches both files and directories.

**Test.** `ParquetFileFinderTest`.
