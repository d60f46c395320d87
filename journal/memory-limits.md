# Memory limits of a statement

## Problem

Operators reserved memory between batches, and a batch was bounded only by its 4,096 rows. `id = ANY (ARRAY(SELECT id FROM t))`
over 100,000 rows copied the array for each row and ended three 1 GB workers within 7 s, because the task was retried on each.
Window aggregates, scans of 10 MB strings and `repeat` did the same. A fixed limit per function refused batches of 32 KB rows.

## Decisions

The rejected options were not built; each is listed with its reason.

| Concern | Chosen | Rejected |
| --- | --- | --- |
| Repeated values | Selections borrow array elements, and batches are divided only before an operator that copies | Dividing after every operator: a 400 KB array would give batches of 10 rows |
| Computed values | The growth of vectors is charged to a budget; an evaluation that exceeds it is repeated with fewer rows | A size estimate per function: every kernel would need one |
| One large value | A check of the heap before a buffer grows | Charging each vector to the pool: vectors have no owner and are never closed |
| Cause of a worker's loss | The worker reports its tasks and then exits | Counting losses per task: ordinary crashes would fail jobs. A marker file: it is read only after a restart |
| Sink with many partitions | 32 open files, and an external sort for the other rows | A buffer per partition: the file count grows with the size of a checkpoint |
| Unread results | Deleted beyond a window, and computed again | A timeout: it would end slow cursors |

## Results

One run each, on a shared machine, with three workers of 1 GB unless stated.

| Case | Before | After |
| --- | --- | --- |
| `= ANY` of an aggregated array of 100,000 values | All workers exit | 0.4 s |
| `string_agg` over 10 window partitions of 10,000 rows | All workers exit | 0.3 s |
| Running `array_agg` over 50,000 rows | All workers exit | 15 s |
| Copying 10, 20 and 40 strings of 10 MB | All workers exit | 1.6 s |
| Sink of 1,000,000 events into 64 partitions (two workers before) | 14,539 files | 192 files |
| The same into 2,000 partitions | Both workers exit | 6,000 files in 10 s |
| Spilling queries while one worker's segments are corrupted | 4 of 15 fail | 0 of 72 fail |
| Disk for four unread results of 10,000,000 rows (512 MB workers after) | 3.3 GB | 2.1 GB at 4 s, 0.5 GB at 14 s |
| `read_parquet` of 100,000 row groups of 20 columns, 1 GB master | The master exits | 15 s |

Narrow rows, in task CPU milliseconds, from three alternating runs on a table of 4,000,000 rows. Each is the fifth lowest of 14 executions.

| Query | Before | With bounded batches |
| --- | --- | --- |
| Filter and small aggregation | 82, 83, 68 | 96, 83, 73 |
| Join with a string column | 235, 230, 236 | 223, 226, 227 |
| Aggregation by string | 269, 256, 268 | 261, 257, 262 |
| Window | 284, 299, 326 | 299, 301, 290 |

## What failed

- A hash set for a shared array was expected to match `IN`. With 1,000,000 integers it took 0.26 to 0.50 s against 0.06 to 0.18 s, and
  as many strings did not fit 512 MB workers. `ANY (ARRAY(query))` is now parsed as `ANY (query)`: 0.10 s against 0.11 s.
- The heap check first read only the old generation. With the parallel collector, a list of 10 million JSON elements then held
  workers in back-to-back full collections, for minutes in one run, and they did not exit. The check now adds what survives in the
  young spaces, collections of small objects are refused earlier, and a worker that only collects exits.
- A window reserved only its current rows, and their next growth by half was refused. It now reserves that growth.
- A spilled window partition took its block size from the mean row size, which failed for 400 rows of 512 KB among
  30,000 short ones. It now uses the last 64 rows. Wide rows that start after the spill can still give 53200.
