# An event's text 'now' is cast to the stream's creation time

**Who found it.** A model-run review of the fix of [frozen clocks](stream-freezes-clock-and-catalog.md). 39e6f95 has it too.

**How it showed.** A view with `spelling::timestamptz` has a row with its own creation time for an event whose text is `now`.

**Cause.** `StreamPlanner` refuses relative times only as literals. `Casts` replaces them at run time with the time of the stored
`EvaluationContext`.

**Fix.** The tasks and the optimizer of a stream use an `EvaluationContext` with `isStream`, in which such a cast fails with
22007. The event or group is then an error row, also with a stored plan. The time of processing was rejected, because a replay
would give another row. Stored contexts gain the field, which is false in them.

**Test.** `StreamIsolationTest.rejectsEventWhoseTextIsCastToARelativeTime`.
