# The column inference of read_json ended a master

**Who found it.** An independent model-run test of clients and connectors at 6882ecd.

**How it showed.** Four concurrent `read_json` calls on one object of 15 MB exhausted the heap of a master of 1 GB.

**Cause.** `ColumnInference` built the tree of each object, although it needs only to know that a member is a container.

**Fix.** It skips the contents of containers.

**Test.** `MasterLimitsTest.columnsOfALargeJsonObjectAreInferredWithoutItsTree`.
