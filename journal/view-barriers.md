# Views that hide rows

## Problem

A view was expanded into its reader's plan. With `NOT EXISTS`, a join or `HAVING` in the view, the reader's `ssn::int = 1` reached the
scan, and its error message quoted a hidden value. `EXPLAIN ANALYZE` counted the hidden matches of any condition.

## Options

No option was timed; they differ in the plans that they permit.

| Option | Effect |
| --- | --- |
| A view option, as in PostgreSQL | The default still discloses rows |
| Nothing moves into a view | No scan below a view is pruned |
| Only conditions that cannot fail move | A condition with arithmetic or a cast stays above even a view of one table |
| As before, but any condition moves if the view filters only in scans (chosen) | A scan runs the conditions that can fail last and in order, so such views keep their plans |

The barrier applies to the view's owner too, so that a query fails or succeeds alike for every role. Join ordering crosses it
unless a join above has a condition that can fail.

## Cases beyond the reported one

- `number = 1` cannot fail, but becomes `code::int = 1` if the view defines `number` so. The test follows column definitions.
- Join ordering can evaluate the reader's join key before the view's anti join.
- The domain of a correlated subquery skipped a `LIMIT` of the outer side, so the subquery ran on rows beyond a view's limit.

The counters of `system.tasks` were [restricted later](bugs/tasks-table-counted-hidden-rows.md).
