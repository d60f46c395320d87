# A worker without the warehouse's mount got a view's state committed

**Who found it.** An independent model-run test of the fix for unmounted warehouses.

**How it showed.** A view with `HAVING` counted an event without changing a row. The checkpoint completed, although its state
file was below the worker's empty mount point. The view could not be restored without that worker's disk.

**Cause.** The master checked that it sees the data files and deletion vectors of a checkpoint, but not its state files.

**Fix.** It checks those too, which costs one `stat` per changed state file in a local warehouse.

**Test.** `CheckpointCoordinatorTest.commitsNoCheckpointWithAStateFileThatTheMasterDoesNotSee`.
