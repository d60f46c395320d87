# An event between two HOP windows had an error row

**Who found it.** A model-run comparison of `HOP` views with their batch queries.

**How it showed.** With a slide of 5 minutes and a size of 2, an event in no window had the error row "division by zero". The batch
query ignores it.

**Cause.** `WindowSlicer` replaced the `HOP` by slices that also cover the gaps, so the expressions of the aggregation ran on such
events.

**Fix.** Windows with gaps are not sliced, which saved nothing. An existing view keeps its plan.

**Test.** `StreamIsolationTest.ignoresEventBetweenTwoWindows`.
