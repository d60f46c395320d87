# Stream state and view files

The ranges, row positions and memory shares below were replaced by [log-structured merge trees](stream-state-trees.md).

## Problem

At 400,000 events/s, one of the three freight views has six open windows of up to 100,000 groups, and another has up to a million
groups in one window. Every open window must be visible after each checkpoint, any old window can receive a late event, and a
worker may have only 512 MB.

## Slices before the exchange, windows after it

Keeping only slices would make the snapshot small, but each changed group of each of 6 windows would merge 6 slices at every
checkpoint: 36 merges per key. Keeping only windows would aggregate and snapshot each event 6 times. So sources, channels and delta
segments hold slices, and memory and base segments hold windows: 6 merges per key. A delta is a set of partial aggregates, and
restoring it is the same merge as applying it, so the accumulators of batch SQL needed no operation to overwrite a state.

Slices and windows are keyed by their number, not their start time. With microseconds, the key (window, route) is too sparse for
the group table's array mode.

## Ranges

One unit of storage per window would give a backlog of sparse one-minute windows thousands of files per checkpoint, and would need a
merge of cold files. Instead a new window joins the previous range until that has 100,000 groups. One event far in the future then
stretches a range over all later windows, so a range of more than 400,000 groups splits. A view without windows first had a single
range, and failed when that outgrew memory. It now has 256 hash buckets, which split in the same way.

Manifests are log entries with one key per range, so a checkpoint writes only what changed. Without `retention` their number follows the
data; [old ranges merge](always-on.md) to reduce it.

## Row positions are not state

A deletion vector needs the file and position of each group's row. Storing those would put every rewritten row into the snapshot.
They live only in memory, and a range that is loaded rewrites its rows once, which costs about as much as the load.

## Deletion vectors or rewriting

Both are built, as the option `update_mode`. `bin/crossdock bench stream --seed 7 --warmup-seconds 45 --measured-seconds 60 --fault none`,
three alternating runs each on an otherwise idle 32-core AMD EPYC:

| Mode | CPU of stream tasks (s) | CPU of workers (s) | CPU of masters (s) | Freshness p99 (s) |
| --- | --- | --- | --- | --- |
| Deletion vectors | 31.6, 31.4, 27.9 | 73.8, 71.7, 64.0 | 19.6, 19.6, 17.6 | 2.37, 2.30, 2.34 |
| Rewriting | 33.3, 34.1, 33.2 | 70.8, 72.8, 70.7 | 17.8, 17.8, 17.6 | 2.39, 2.35, 2.32 |

The guess was that rewriting would cost much more. It does not at this size: most open groups change in every interval, so the merge
policy rewrites them anyway, and Kafka and JSON take over half of the samples in a profile of the workers. Deletion vectors are
the default because their cost follows the changes, while that of rewriting follows the size of the open windows.

A second comparison adds a low rate, at which a small share of the open groups changes in an interval, and scans of each view. It
used `bench stream --seed 2 --workers 4 --worker-cores 1 --fault none --warmup-seconds 25 --measured-seconds 35
--view-sample-seconds 0.5`, with `--view-option update_mode=copy-on-write` for rewriting, on 8 vCPUs beside three other such
clusters. There are two runs at the low rate and one at the high rate.

| Events/s | Mode | CPU of stream tasks (s) | Checkpoint p50 (s) | Scan p50 (ms): hub; route; customer |
| --- | --- | --- | --- | --- |
| 20,000 | Deletion vectors | 3.0, 3.2 | 0.24, 0.25 | 50, 38; 75, 63; 46, 49 |
| 20,000 | Rewriting | 4.6, 4.4 | 0.25, 0.25 | 43, 46; 70, 68; 50, 47 |
| 200,000 | Deletion vectors | 11.0 | 0.35 | 44; 87; 69 |
| 200,000 | Rewriting | 14.1 | 0.42 | 45; 95; 70 |

The guess was that scans would pay for the vectors and the additional files. No difference shows, and rewriting costs the stream
tasks 28% to 45% more CPU. Deletion vectors stay the default, and rewriting stays for readers that lack them.

## Errors

An expression error in a batch is found by bisection with the ordinary operators, so there is no row-at-a-time evaluator and a clean
batch pays nothing. Events beyond the retention can be a whole backlog, so they are found by a column with the event's index instead.

"One row per failing group" could mean one per checkpoint in which it fails. The error rows of groups are instead maintained like the
view's rows, so that the error table, too, depends only on the committed offsets.

## Memory

With eviction at 40% and 60% of the pool, and no accounting for Kafka and Parquet buffers, a 512 MB worker under 100,000 events/s had
50 to 73 MB of live heap beyond its pool. Those buffers are now reserved, and the shares are 25% and 50%.

## Splitting before the delta

A range was first split after a checkpoint's delta had been applied. When a paused view resumed with a backlog, one delta
could take a range of many windows past half of the pool before the split. The job restarted three times with an
out-of-memory error that blamed a single window, until a smaller delta got through. `StreamStateTest` found it on a loaded
machine. The split now uses an upper bound, the range's groups plus the delta's, and each part is written and can be evicted
before the next is filled.
