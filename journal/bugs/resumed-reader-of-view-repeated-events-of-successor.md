# `RESUME JOB` of a sink that reads a view wrote its successor's events again

**Who found it.** An independent model-run test of the life cycle of streams at 5caccb41.

**How it showed.** A sink of a `latest` source took over the table of a paused reader. `RESUME JOB` of the reader succeeded, and repeated every event since the pause.

**Cause.** `checkSuccessors` examined only the sink's own sources. Other checks took the view's offsets for those of its paused reader.

**Fix.** All checks use every input, at the offsets of the reader's cursor (`DroppedSinkRecorder.getReadOffsets`).

**Test.** `SinkLifecycleTest.successorOfPausedReaderOfViewStartsAtItsOffsets`.
