# A sink that an earlier release dropped blocked its paused sibling

**Who found it.** An independent model-run test of the upgrade from 39e6f95. No release has it.

**How it showed.** Two sinks divided a topic. One was paused at offset 0, and the other was dropped before the upgrade. `RESUME JOB`
of the first was then 55000.

**Cause.** The old record has no start offsets. They were read as 0, so it counted as the successor of the paused sink.

**Fix.** Missing start offsets are unresolved, and such a record is no successor.

**Test.** `DroppedSinkTest`.
