# Progress reports hid a stalled checkpoint

**Who found it.** An independent model-run test of the core, as a lead from the source code.

**How it showed.** By reading: while events arrived, the checkpoint timeout did not fire for a stalled task.

**Cause.** A keyed task also reports progress while it takes the input of the next interval, and every report extended the
timeout.

**Fix.** A report names its task, and counts only until that task has acknowledged.

**Test.** `CheckpointCoordinatorTest.abortsStalledCheckpointDespiteProgressOfATaskThatHasAcknowledged`.
