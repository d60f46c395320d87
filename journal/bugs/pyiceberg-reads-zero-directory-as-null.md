# PyIceberg reads the directory value 0 as NULL

**Who found it.** An independent model-run test of clients and the Iceberg catalog at 39e6f95.

**How it showed.** After `add_files` of `hour=0/part.parquet`, PyIceberg 0.11.1 returns NULL for `hour`. Crossdock and Spark
return 0.

**Cause.** By the specification's rules of column projection, a column that a file lacks has its identity partition value.
`_get_column_projection_values` and `ArrowProjectionVisitor` of PyIceberg test that value for truth instead of for `None`,
and so lose 0, false and the empty string.

**Fix.** No valid metadata helps. PyIceberg's only other source is the column's `initial-default`. That has
another meaning, and PyIceberg would then return 0 for NULL directories too. So `add_files` rewrites the files below such a
directory, which stores the column in them, at the cost of a copy.

**Test.** `IcebergCatalogTest.pyIcebergReadsTheDirectoryValueZero`.
