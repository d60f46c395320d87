# Partition pruning omitted a row before 1970

**Who found it.** An independent model-run test of the dependencies at 39e6f95.

**How it showed.** After `add_files` of `1969-06-01 00:00:00.999999` into a table with `day(ts)`, the filter `ts >= '1969-06-01'`
found no row.

**Cause.** Iceberg's time transforms put that time into the previous partition, and `PartitionBounds` took a partition's end as
the upper bound of its values.

**Fix.** Before 1970, the upper bound is one second later.

**Test.** `ImportedFileTest.findsRowInTheFirstSecondOfAPartitionBefore1970`.
