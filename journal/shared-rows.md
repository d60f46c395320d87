# Rows with several consumers

## Problem

A plan is a tree, so each reference to a `WITH` query was a copy, as was the outer side from which decorrelation computes its
domain. Sorts break ties on the remaining columns, and column pruning leaves other columns in each copy. A comparison with
PostgreSQL showed two references to `ORDER BY priority LIMIT 100` with no row in common. Volatile queries ran during planning
instead, and a random split of 600,000 rows exceeded the limit on such rows.

## Options

| Option | Result |
| --- | --- |
| Break ties on all columns of the query | Not built. Each copy would read and sort every column, and volatile functions remain |
| Run every such query during planning | Kept only for queries that a recursion or `LIMIT` reads, since those are separate jobs |
| One stage for every `WITH` query with two references | Not built. The references would lose their own filters |
| **One stage unless the copies provably agree** | Chosen. All 125 TPC-H and TPC-DS plans are unchanged (scale 0.1, `size_estimate_factor` 100) |

A `Materialize` node keeps its copy of the input, so decorrelation and plan copying still work on a tree. The optimizer first
replaces the nodes of one id by reads of one stage. Recovery needed no change: the stage is indeterminate under the usual rules.

## Decorrelation

A volatile subquery adds a random row id to the domain, which makes the outer side a shared stage. Values that are equal but
distinguishable, such as `1 month` and `30 days`, add their text instead, so that identical values still share one evaluation.

PostgreSQL 18 is no oracle for `LATERAL (... ORDER BY random() LIMIT 1)` with a constant outer value: it drew once for 1,000 rows.
