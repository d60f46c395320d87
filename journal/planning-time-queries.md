# Recursive queries, and other queries that run during planning

## Problem

A plan is a tree of stages that is fixed before it starts. Recursive `WITH`, a subquery in `LIMIT`, and a volatile `WITH`
query with two references did not fit that, and were refused.

## Options

| Option | Result |
| --- | --- |
| A loop of stages in the coordinator | Not built. It has no size limit, but retries and lineage would have to span iterations |
| Unroll a fixed number of iterations | Not built. The plan grows quadratically, and a series of 365 days is an ordinary use |
| **The planner runs each iteration as a query, and inlines the rows** | Chosen. It serves all three constructs, and each iteration has the usual retries |

The rows pass through the master, so they are limited to 1,000,000 values. That suits hierarchies and series, and not the
closure of a large graph. An iteration that reads no table runs on the master: 10,000 took 2 s on a machine with a load
average of 300. An endless recursion ran for minutes before it reached the limit on values, so iterations are limited too.

Calcite never sees the recursion. The parser turns `t AS (first UNION next)` into a nested `WITH` whose inner item is the
work table. The recursive term is converted again for each iteration, because substituting rows into one plan would be wrong
for a nested query that also runs during planning.

A volatile `WITH` query reached the row limit in ordinary use, and is now a [shared stage](shared-rows.md).

## Larger recursions

One could chain shared stages, and find the depth by running the chain with a doubling length. We did not build that: it needs a repeatable recursive term, its plan is quadratic in the depth and exponential for `UNION`,
and a recursion that multiplies its rows would run far beyond any limit between two checks. Millions of rows need jobs that read the segments of earlier jobs, with their recovery.
