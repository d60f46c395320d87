# The web UI misstated the health, backlog and lag of streams

**Who found it.** An independent model-run browser test at 5caccb41.

**How it showed.** A view of tables alone made the cluster `degraded`, with "Kafka does not answer". The backlog chart omitted a paused view's 3,200 events, and after a reload
the lag chart said "maximum 0 ms". A Kafka sink whose topic was deleted showed a backlog and a lag of 0. The charts had no time axis, and after a master's loss the
query rate of a past period fell without a notice.

**Cause.** The page took an output without offsets for one whose Kafka is silent. The chart's backlog came from the throttle's samples, which cover only running outputs. A sink's
lag ended at the checkpoint, before publication. The lag history is in the browser, and each master keeps its samples in memory.

**Fix.** `system.streams` has `has_source` and `publication_lag_seconds`. The samples take the backlog from the rows of `system.source_offsets`. Each chart is drawn over time and states its start,
and the page names the masters whose samples are missing.

The samples also have the largest lag of any output, so a page that is opened later shows it. During an upgrade, an earlier master ignores that last column, and its own rows have NULL there.
The chart in a stream's row still covers only the time since the page was opened, and says so.

**Test.** `check_view_of_table`, `check_backlogs` and `check_interrupted_query` of the browser client in `HttpEndpointsTest`. All three failed before.
`SystemTableReaderTest` reads the rows of an earlier release.
