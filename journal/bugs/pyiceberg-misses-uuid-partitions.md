# PyIceberg finds no row in a UUID partition

**Who found it.** An independent model-run test of clients and the Iceberg catalog at 39e6f95.

**How it showed.** With `partitioning = 'tenant_id'` and a `UUID` column, PyIceberg 0.11.1 returns no row for `tenant_id =
'...'`. Spark is right.

**Cause.** There are two. The manifest list had a range in the signed order of Iceberg's Java library, which PyIceberg
compares as unsigned bytes. And PyIceberg's `UUIDReader` decodes a partition value as a `UUID`, while its `UUIDLiteral` holds
`bytes`, so its partition filter never finds them equal.

**Fix.** The first is fixed: `PortableBounds` omits a manifest's partition ranges, which the specification makes optional, if
it has several UUIDs. Such a manifest is no longer pruned or clustered by its other partition fields. The query still
returned no row, which showed the second cause. PyIceberg would read `bytes` only from a manifest without Avro's logical type
`uuid`, but Iceberg's Java reader then returns a buffer where its callers need a UUID.

A table need not use the identity transform, though. `partitioning = 'tenant_id'` now creates `bucket(tenant_id, 1073741824)`
for a UUID column, which both readers prune correctly, also for Spark's `>`. Two values rarely share a partition, which changes no
result. The cost is that ranges of UUIDs prune nothing.

A table of an earlier release keeps its identity partition, so the REST catalog shows that field with the transform `void`, by
which no reader prunes. That needs no rewrite. It excludes tables with added files, which can take the column from the partition.

**Test.** `PortableBoundsTest` and `IcebergCatalogTest.pyIcebergFindsTheRowOfAUuidPartition`. Its
`pyIcebergFindsTheRowOfAnExistingIdentityPartitionOfUuids` covers the older tables, and `pyIcebergFindsTheAddedRowOfAnExistingIdentityPartitionOfUuids` is an expected failure.
