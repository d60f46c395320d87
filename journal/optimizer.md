# The optimizer works on plan records

## Problem

A short query has a budget of 16 to 40 ms end to end, DuckDB's time. In a trial, Calcite took 6 ms (median, warm, TPC-H)
to parse, validate, convert and decorrelate, before any pushdown or join ordering, and 36 to 42 ms on its first pass.

## Options

1. Calcite's rule engines for pushdown, pruning and join order, then conversion to plan records. Its algebra refers to
   columns by position, so each rule renumbers them, and its simplifier folds constants with semantics that differ from
   PostgreSQL's. The distribution step would still have to be written. Not built.
2. Convert first, then optimize the plan records, whose columns have unique ids. Chosen. A pass is one function over a
   sealed type, and a new node type is a compile error in each pass.

## Decisions within it

- **Join order:** dynamic programming over bushy trees up to 8 inputs (3^8 splits), greedy merging above. Equalities form
  equivalence classes, so any two inputs of a class can be joined.
- **Join selectivity:** the divisor of one equality is the larger of the two distinct counts, capped by the inputs' rows, but
  at least the smaller *unfiltered* domain. With the cap alone, two inputs each filtered to 1,000 of a million keys are
  estimated to give 1,000 rows where 1 is right. With domains alone, a calendar table of 73,000 days against 1,800 days of
  facts is 40 times too low. A composite key has at most as many values as the smaller table has rows; with independent
  columns, TPC-H's `lineitem` and `partsupp` would give 2,400 rows for 60 million.
- **Semi joins** are lifted out of the join tree, and go back onto one input if that is no larger than the result or if they
  keep under a tenth of it.
- **A small build side is scanned on each worker** in place of a broadcast stage. That saves one round of task scheduling
  in every query with a dimension table.
- **`DISTINCT` aggregates** become two aggregations, so they spill and survive a hot group without their own operator.

## Tasks are single-threaded, and stages do not overlap

We first planned to start consumers at the first committed producer. Here a stage starts when its inputs are complete, because
the coordinator then knows the partition sizes and can size tasks to memory, and a waiting consumer holds no memory. The
cost is idle cores at the tail of each stage when the cluster runs one job.
