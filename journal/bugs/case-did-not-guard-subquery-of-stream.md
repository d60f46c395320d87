# CASE did not guard a subquery in a stream

**Who found it.** An independent model-run test of reported leads at 5caccb41.

**How it showed.** With `CASE WHEN code ~ '^[0-9]+$' THEN (SELECT name FROM hubs WHERE id = code::int) END`, the other events became error rows.

**Cause.** A query applies the guard to a domain, which streams did not use for that purpose. So the join key was computed for every event.

**Fix.** `SubqueryGuard` adds the guard to the correlation, and to each expression that reads an outer column and can fail.

**Test.** `BoundedOutputTest.caseGuardsASubquery`.
