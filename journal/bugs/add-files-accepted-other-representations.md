# add_files accepted columns that Iceberg stores differently

**Who found it.** An independent model-run test of clients and the Iceberg catalog at 39e6f95.

**How it showed.** Spark read added timestamps in milliseconds or nanoseconds as the years 1970 and 57972. A `JSONB` column
returned the unnormalized text of an added JSON column. The directory `rate=1.50` failed with XX000 for a `NUMERIC` column
without a precision.

**Cause.** The import compared SQL types, which a scan of Crossdock converts, and ignored how the file stores them. Iceberg
stores times in microseconds, and has no unsigned, 16-bit floating-point or 12-byte interval type. A partition value has the
fixed scale 20, and no place for the scale of each value.

**Fix.** The first fix refused all of these with 42804. That was wrong for timestamps, which pandas and PyArrow ordinarily write
in those units. The call now adopts every file, and in the same transaction rewrites those that `PortableFiles` finds: other
units and representations, INT96 (on which PyIceberg fails), Spark's legacy calendar, and UUID columns (whose row group bounds
Spark compares as signed numbers). Metadata alone cannot do it, because an Iceberg column has one unit for all its files. Adopting first
keeps the checks of `add_files` and its record of duplicates. The cost is a batch job and a copy of those files.

JSON for a `JSONB` column and the `NUMERIC` directory stay 42804. Converting the directory value would have changed 1.50 to another
text, and a file's decimal column is refused for that reason too. Files that were added earlier stay as they are:
an upgrade that copied a whole data lake without a request could fill the warehouse.

**Test.** `AddedFileTypeTest`, and the table `imported` of `IcebergCatalogTest`, which Spark and PyIceberg read.
