# A new view without offsets stopped the other outputs of its source

**Who found it.** An independent model-run test of the core, as a lead from the source code.

**How it showed.** In a simulation, no output committed while the start offsets of a new view could not be read. One offline
partition causes that.

**Cause.** Each epoch began by resolving those offsets, and failed with the request.

**Fix.** If the source has other running outputs, the epoch starts without the new one. The coordinator repeats the request in the
background, and starts the next epoch when it succeeds.

**Test.** `CheckpointCoordinatorTest.commitsOtherOutputsWhileANewViewHasNoOffsets`.
