# A checkpoint above the log's entry limit stopped all outputs

**Who found it.** An independent model-run test of the core at 39e6f95.

**How it showed.** After a rescale of a view with about 10,000 state files, every checkpoint of its source was aborted with
54000.

**Cause.** A checkpoint is one log entry with each changed manifest, and the coordinator attributed the refusal to no output.

**Fix.** The first fix only failed the view that changes the most files, with the cause, so that the others continued.

The log now stores a larger change as `CommandParts` of 1 MiB, and a last entry applies it atomically. That also covers the
conversion of a view of 6420d16, which would have kept the master from starting, and the erasure or drop of a view. Manifests
outside the log were rejected, because each of these operations would need its own protocol. One value is still limited to 8 MiB,
so lists of garbage are split. A change is limited to a sixteenth of the master's heap, beyond which the view fails as before. Log
entries gain `partCount`. The parts of a master that fails meanwhile stay until another such change, at least 20,000 entries
later.

**Test.** `RaftMetadataLogTest.commitsChangeThatExceedsALogEntry` and
`CheckpointCoordinatorTest.detachesViewWhoseStateExceedsALogEntry`.
