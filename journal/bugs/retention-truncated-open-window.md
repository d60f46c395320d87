# With a percentile, retention removed events from an open window

**Who found it.** An independent model-run test of reported leads at 5caccb41.

**How it showed.** A weekly window with a retention of an hour counted 3 events, and 30 s later 1.

**Cause.** A view counted as one aggregation by window only if its stages could expire whole windows. Otherwise each event expired by its own time.

**Fix.** `RetentionFilters` recognizes such a view in the query as written, and expires its rows by the end of their window. It stores the rows of open windows.

**Test.** `TableReadsTest.retentionDeletesWholeWindows`.
