# expire_snapshots kept a dropped column's values

**Who found it.** An independent model-run test of access control and erasure at 39e6f95.

**How it showed.** After `DROP COLUMN` and `expire_snapshots`, the data file and its manifest still had the value.

**Cause.** Both statements changed only metadata.

**Fix.** The call without a cutoff first runs an `UPDATE` of every row if one of the table's own files has a dropped column.
It decides by the footers, because a write that commits after the drop has the values but no metrics for them. The first such
call rewrites the table, and each later one reads every footer.

**Test.** `ErasureTest.erasesTheValuesOfDroppedColumnsWithOneRewrite`.
