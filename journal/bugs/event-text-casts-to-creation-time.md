# An event's text 'now' is cast to the stream's creation time

**Who found it.** A model-run review of the fix of [frozen clocks](stream-freezes-clock-and-catalog.md). 39e6f95 has it too.

**How it showed.** A view with `spelling::timestamptz` has a row with its own creation time for an event whose text is `now`.

**Cause.** `StreamPlanner` refuses relative times only as literals. `Casts` replaces them at run time with the time of the stored
`EvaluationContext`.

**Fix.** None; the bug is open. The event should be an error row, but the stored context does not say that it belongs to a stream.

**Test.** The expected failure `StreamIsolationTest.rejectsEventWhoseTextIsCastToARelativeTime`.
