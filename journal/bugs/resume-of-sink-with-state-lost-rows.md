# `startup_mode = 'resume'` skipped the rows that a sink with state or a view had not written

**Who found it.** Two independent model-run tests at 5caccb41, of a data engineer's workflows and of the life cycle of streams.

**How it showed.** A stateless sink resumed a de-duplicating one, or a paused reader of a view, and the table lacked events without an error.

**Cause.** Only the new plan had to be stateless, and `DroppedSink` did not say what the old one was. For a reader it had the view's offsets.

**Fix.** `DroppedSink.Details` records whether the sink can be resumed, and the offsets are those of the reader's cursor. The error of a
repeated start no longer advises `'resume'` where that is refused. The record is written from cluster version 5 on.

**Test.** `SinkLifecycleTest.refusesToResumeSinkThatHadStateOrReadAView`.
