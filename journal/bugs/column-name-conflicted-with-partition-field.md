# A column could not have the name of a partition field

**Who found it.** An independent model-run test of earlier users' reports at 39e6f95.

**How it showed.** `ADD COLUMN event_day` failed on a table partitioned by `day(event)`. So did `RENAME COLUMN` and `CREATE
TABLE` with that name.

**Cause.** Partition fields had Iceberg's default names, and Iceberg refuses one that equals the name of another column.

**Fix.** `PartitionNames` gives the field a numeric suffix. It renames the field in every existing spec, because the
library's own rename keeps the old spec, which then fails to load.

**Test.** `PyIcebergTest.readsColumnsWithTheDefaultNamesOfPartitionFields`.
