# An event was counted and also had an error row

**Who found it.** An independent model-run test of streams at 39e6f95.

**How it showed.** With `retention` and `UNNEST` before `TUMBLE`, an event with one expired and one current element was in the
view and in the error table.

**Cause.** Each expired row reported its event, whatever became of the event's other rows.

**Fix.** An event is reported only if all of its rows have expired.

**Test.** `StreamSafeguardsTest.reportsOnlyEventsWhoseWindowsHaveAllExpired`.
