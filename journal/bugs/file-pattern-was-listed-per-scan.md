# One file function saw two sets of files

**Who found it.** An independent model-run test of SQL at 39e6f95.

**How it showed.** While files arrived, two references to one `WITH` query over `read_csv` or `read_parquet` had different
row counts.

**Cause.** The plan holds only the pattern, and each copy of the scan listed it again.

**Fix.** A statement's `FileListings` lists each pattern once, for the columns, the statistics and all splits.

**Test.** `FileDetectionTest.allScansOfStatementReadTheSameFiles`.
