# Rewrites that remove a shuffle or repeated work

## Problem

`EXPLAIN ANALYZE` of the freight templates, TPC-H and TPC-DS showed three kinds of avoidable work:

- Freight q15 shuffled 23 million partial sums for 6.3 million shipments. A shipment's events lie within a few days, but
  splits are hashed to workers, so each task saw about two events of a shipment. TPC-H shuffled or broadcast `orders` and
  `lineitem`, although both are stored in the order of their join key.
- `ROLLUP` shuffled every expanded row, only to unite them with the one constant row that creates the grand total of an empty
  input. TPC-DS 22 took 22 times as long as DuckDB.
- A `WITH` query was computed once for each reference.

## Gain of each rewrite by itself

The queries whose plan the rewrite changes, with `SET disabled_rewrites` off and on alternately, medians of three pairs, summed.
Two workers of 2 cores on a heavily loaded shared machine, so CPU time is the better figure. Freight is at scale 5, and
TPC-H and TPC-DS at scale 1.

| Rewrite | Queries | Task CPU, ms: without; with | Latency, ms: without; with | Largest changes in CPU |
| --- | --- | ---: | ---: | --- |
| Key ranges | Freight q15 | 4,784; 2,499 | 1,950; 1,059 | |
| | 13 of TPC-H | 1,357; 1,033 | 955; 594 | q18 314 to 163, q21 220 to 147 |
| | 6 of TPC-DS | 287; 281 | 278; 244 | q46 60 to 73 |
| Aggregation pushdown | 15 of TPC-DS | 13,546; 7,426 | 6,814; 4,005 | q22 3,653 to 154, q36 273 to 79, q27 56 to 68 |
| | Freight q09 | 270; 276 | 144; 137 | |
| Shared subplans | 13 of TPC-DS | 10,056; 6,060 | 4,520; 3,105 | q14a 792 to 313, q64 104 to 130 |
| | TPC-H q15 | 84; 36 | 83; 48 | |
| Semi-join reduction | 3 of TPC-H | 454; 121 | 241; 130 | q17 212 to 47, q20 192 to 36 |
| | 5 of TPC-DS | 361; 148 | 248; 195 | q95 245 to 44 |
| Rank limit | TPC-DS q67 | 2,914; 2,640 | 928; 832 | |

Counted `DISTINCT` arguments also share one key column now, instead of one each that is NULL in the others' rows. Freight
q10 went from about 540 to 440 ms of process CPU, in runs before and after a restart.

## Key ranges

The first idea was to skip the shuffle when file bounds are disjoint. They almost never are: an order's lines straddle a
file boundary, and a day's file holds the shipments of four days. Contiguous splits per task would only have improved the
partial aggregation. Instead a task owns a key range and reads every file that overlaps it, with the range as a scan
filter. Any bounds then give the right answer, and overlap only costs repeated reads, which cost far less than a
shuffle. The boundaries are quantiles under the assumption that keys are uniform within a file.

Two wrong guesses in the cost:

- A limit on the repeated reads of all scans together let a small table in hash order ride along with a large clustered
  one, and be read by every task. The limit is per scan.
- Counting each file that a boundary cuts as read twice rejected TPC-H q21. In a sorted file the worker prunes all but one
  row group, so one file per boundary is nearly free.

Ranges go to workers by position, not by rendezvous hashing, so their columns can be cached a second time.

## Aggregation pushdown

Only the partial step moves, so no key has to be unique: a join that repeats a row of states repeats its rows. A new
intermediate step merges states again before the shuffle. An argument that can raise an error never moves below a join or
filter, which would evaluate it for rows that they drop. That keeps it from freight q14, whose timestamp addition can overflow.

## Shared subplans

Copies are compared after predicate pushdown, so a copy with its own filter keeps it. The random queries found one bug
before it landed: the rewrite of `DISTINCT` reorders an aggregation's outputs, and readers took them by position.

## What remained in TPC-DS

After the rewrites, query 39 was the only one above 3 times DuckDB's time, at 4.8 and 5.0. Its plan was fine: each group's
exact standard deviation took 4 microseconds in `BigDecimal`, and its quotient 2. An integer square root, and operands that drop
their padding to fit in 64 bits, cut the task CPU from 540 to 290 ms and the ratios to 3.0 and 1.9.

## Tried without a gain

Assuming that a single integer key is skewed, and crediting the runtime filters above, moved the partial step below the join in
freight q13 and in six more queries. The CPU time of q13 stayed at 197 ms, and TPC-H q18 went from 129 to 166 ms. Not kept.

## Not built

- **Group keys reduced by functional dependency.** Tables have no unique constraints, and sketches prove nothing. The
  dependency is used only in estimates.
- **Adaptive broadcast.** A durable job stores its plan before the first task. By the time the build side's size is
  known, the probe side's shuffle, the part worth saving, has been running beside it; waiting would serialize them.
- **A range shuffle of one side to meet a clustered other side.** For q14 on 16 cores, the repeated scan was estimated to
  cost as much as the shuffle of its 6 million rows.
- **Histograms or frequent values.** Estimates still assume uniform keys. Partial aggregation adapts at run time, and the
  join order prefers a build side that skew cannot enlarge.
