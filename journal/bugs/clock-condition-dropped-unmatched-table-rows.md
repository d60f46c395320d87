# A condition on now() dropped the unmatched rows of a table

**Who found it.** An independent model-run test of views at 5caccb41.

**How it showed.** `hubs LEFT JOIN (recent scans) JOIN regions` had only the hubs with a scan, also with `retention`. With `NOT EXISTS`, the view was empty.

**Cause.** To keep lookups before retractions, the planner moved each such condition above all joins with tables, also from the NULL-extended side.

**Fix.** A condition moves only past the lookups of its own `SELECT`, and `retention` only past lookups, before optimization.

**Test.** `TableReadsTest.revisesRowsWhenTheTableChanges` and `retentionKeepsTheUnmatchedRowsOfATable`.
