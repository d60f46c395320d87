# A checkpoint above the log's entry limit stopped all outputs

**Who found it.** An independent model-run test of the core at 39e6f95.

**How it showed.** After a rescale of a view with about 10,000 state files, every checkpoint of its source was aborted with
54000.

**Cause.** A checkpoint is one log entry with each changed manifest, and the coordinator attributed the refusal to no output.

**Fix.** The view that changes the most files fails, with the cause, and the others continue. The limit itself remains:
manifests outside the log would be a new format.

**Test.** `CheckpointCoordinatorTest.detachesViewWhoseStateExceedsALogEntry`.
