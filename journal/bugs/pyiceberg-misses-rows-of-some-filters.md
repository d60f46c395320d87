# PyIceberg finds no row for some filters

**Who found it.** The project's own record of known limits.

**How it showed.** PyIceberg 0.11.1 returns no row for a filter on a column that added files take from their directory, unless
`selected_fields` includes the column. It also misses `= -1.28` in a `NUMERIC(9, 2)` column with buckets.

**Cause.** Both are [faults of the client](../../docs/iceberg-catalog.md), since Spark finds these rows with the same metadata.

**Fix of the bucket.** PyIceberg's `bytes_required` gives the unscaled values -2^7, -2^15 and so on one byte too many, which changes their hash.
The first conclusion, that the specified hash leaves no fix, was wrong: the REST catalog shows buckets of decimals with the transform `void`. External readers then prune
that column only by its bounds.

**No metadata fixes the directory value.** For a column that a file lacks, `_ColumnNameTranslator` evaluates the filter on one of two values:

| Value | Why it cannot help |
| --- | --- |
| The file's identity partition | `_get_column_projection_values` collects it only for the fields that the client selected, whatever the metadata says |
| The field's `initial-default` | It is one value for the table, so the filters `shard = 1` and `shard = 2` cannot both be true for it |

Only other data files help. `add_files` could copy every file with a directory value, as it does [for the value
0](pyiceberg-reads-zero-directory-as-null.md), but would then adopt no partitioned data in place. `INSERT` from `read_parquet` makes that copy.

**Test.** `IcebergCatalogTest.pyIcebergFindsTheBucketOfANegativeNumeric`. `pyIcebergFiltersOnAnUnselectedDirectoryValue` is an expected failure.
