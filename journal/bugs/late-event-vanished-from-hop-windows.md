# A late event vanished from some HOP windows

**Who found it.** An independent model-run test of views at 5caccb41.

**How it showed.** With a percentile or a filter on `window_end`, an event that was late for 3 of its 10 windows was in the other 7, and had no error
row.

**Cause.** A stage reported only an event without any retained row. That suits `retention`, whose windows are deleted, but final windows stay visible.

**Fix.** `StagePipeline` first finds the late rows in the whole output of a batch, and then drops every row of their events. Windows that earlier
releases have made final keep their rows.

**Test.** `AllowedLatenessTest.eventThatIsLateForOneHopWindowIsInNone`.
