# PyIceberg finds no row for some filters

**Who found it.** The project's own record of known limits.

**How it showed.** PyIceberg 0.11.1 returns no row for a filter on a column that added files take from their directory, unless
`selected_fields` includes the column. It also misses `= -1.28` in a `NUMERIC(9, 2)` column with buckets.

**Cause.** Both are [faults of the client](../../docs/iceberg-catalog.md), since Spark finds these rows with the same metadata.

**Fix.** None; it is open. `add_files` could avoid the first by copying every file with a directory value, as it does [for the value
0](pyiceberg-reads-zero-directory-as-null.md), but would then adopt no partitioned data in place. The specification fixes the hash of a bucket.

**Test.** `IcebergCatalogTest.pyIcebergFiltersOnAnUnselectedDirectoryValue` and `pyIcebergFindsTheBucketOfANegativeNumeric` are expected failures.
