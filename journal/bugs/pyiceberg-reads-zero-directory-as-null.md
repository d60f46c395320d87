# PyIceberg reads the directory value 0 as NULL (open)

**Who found it.** An independent model-run test of clients and the Iceberg catalog at 39e6f95.

**How it showed.** After `add_files` of `hour=0/part.parquet`, PyIceberg 0.11.1 returns NULL for `hour`. Crossdock and Spark
return 0.

**Cause.** By the specification's rules of column projection, a column that a file lacks has its identity partition value.
`_get_column_projection_values` and `ArrowProjectionVisitor` of PyIceberg test that value for truth instead of for `None`,
and so lose 0, false and the empty string.

**Fix.** None is possible in valid metadata. PyIceberg's only other source is the column's `initial-default`. That has
another meaning, and PyIceberg would then return 0 for NULL directories too. Rows that are copied with `INSERT` and
`read_parquet` are read correctly.

**Test.** The expected failure `IcebergCatalogTest.pyIcebergReadsTheDirectoryValueZero`.
