# PyIceberg could not filter on a widened column

**Who found it.** An independent model-run test of clients and the Iceberg catalog at 39e6f95.

**How it showed.** After `ALTER COLUMN id TYPE bigint`, a filter on `id` failed with `struct.error`.

**Cause.** The Iceberg specification lets old manifests keep 4-byte bounds, and has readers infer their type from the length.
`from_bytes` of PyIceberg 0.11.1 always unpacks 8 bytes.

**Fix.** Bounds of 8 bytes are valid too. The change of the type, and a rollback to an earlier snapshot, rewrite the data
manifests, and `PortableBounds` widens the bounds of every new manifest and manifest list. A copy of the old manifests under
new names was rejected, because an incremental reader would find their added files twice. The statement now takes time and
memory in proportion to the table's file count, and later commits encode their new manifests twice; neither was measured. A
column that an earlier release widened keeps its old bounds until its manifests are rewritten.

**Test.** `PyIcebergTest.filtersWidenedColumns`.
