# An event with too many rows failed its view

**Who found it.** An independent model-run test of the core at 39e6f95.

**How it showed.** One event had two arrays of 20,000 elements, and a view unnested both. The view failed with 53200, also after
`RESUME JOB`.

**Cause.** `IsolatingPipeline` buffers all rows of an event, so that an error in a later one can cancel the earlier ones. The
buffer had no bound.

**Fix.** An event whose rows exceed an eighth of the worker's heap is an error row. Running the event twice, once to check it and
once without a buffer, was rejected: 400 million rows would stop all outputs of the source for minutes.

**Test.** `StreamIsolationTest.rejectsEventWhoseRowsExceedTheMemory`.
