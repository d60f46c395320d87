# Alignment, hot keys and slow workers

## Problem

One channel that is 20 times slower than the others makes an engine buffer the others' data until its barrier arrives. The cause
can be a hot key or a slow consumer, and `bench scenario stream-hot-key` and `slow-consumer` reproduce each.

Unless stated, figures are from an otherwise idle 32-vCPU AMD EPYC, divided among four concurrent clusters of 8 vCPUs. Each had
4 workers of 1 core, 200,000 events/s and seed 2. The variants ran side by side instead of alternately.

## Blocking, or reading past the barrier

Blocking alignment withholds credits from a channel whose barrier has arrived. The alternative keeps granting them, and merges
those rows into the next interval's delta table, which is empty at that time. It is in the commit "Move and rescale streams under
load", and the commit "Remove reading past a barrier during alignment" removes it.

| | Blocking | Reading past the barrier |
| --- | --- | --- |
| Hot key: million events/s, 3 rounds | 1.63, 1.29, 1.62 | 1.61, 1.61, 1.63 |
| Usual keys: the same | 1.58, 1.62, 1.61 | 1.60, 1.58, 1.63 |
| Hot key: freshness p99 (s); undelivered data (MB) | 2.32; 2.9 | 2.36; 3.7 |
| Hot key without pre-aggregation: million events/s | 1.08, 1.28, 1.58 | 1.07, 1.23, 1.58 |
| A slow worker that is not avoided: freshness p99 (s) | 32.5 | 32.5 |
| The same without pre-aggregation | 36.2 | 36.9 |

The guess was that it would help at least without pre-aggregation. It does not: output waits for the slowest task's checkpoint
either way, and a blocked source can aggregate 1/64 of its pool before it must send. The one slow round of blocking is within
the spread that both variants have without pre-aggregation. Blocking stays, because it has one rule less.

## Each defence's gain

| Disabled | Scenario | Result | With the defence |
| --- | --- | --- | --- |
| `pre_aggregation` | Usual keys, million events/s | 1.04 to 1.20 | 1.58 to 1.62 |
| `pre_aggregation` | Hot key, the same | 1.08 to 1.58 | 1.29 to 1.63 |
| `slow_worker_avoidance` | Slow worker, freshness p99 in the second half | 32.5 s | 2.5 to 2.7 s, on a shared machine |
| All three | Slow worker, undelivered data | 15.0 MB | 2.5 MB with only credits; 1.3 MB with pre-aggregation too |

**The hot key did not reproduce the failure**, even with pre-aggregation and credits disabled: it had 1.07 times the usual
throughput. Decoding JSON costs far more than merging a row into a cached group, so four sources cannot saturate one keyed task.
Nor did memory reach gigabytes without credits, at 400,000 events/s either (14 MB, on a shared machine): a source stops when it
has sent a sixteenth of its pool in one interval. Both would need many more senders per consumer.

Credits were bounded per gate, by 64 blocks, so a worker with many key groups had no useful bound. Its gates now share 12 MB.

## Detecting a slow worker

The 20 s timeout never fires for a worker that is slow but progresses.

| Signal | Drawback |
| --- | --- |
| Busy time per worker | A worker with a hot partition looks slow, and so does the next one that gets it |
| Wall time against CPU time | Misses a slow disk or network |
| Snapshot time against the other key groups of the same view (chosen) | Needs a second worker. Pre-aggregation makes the key groups' work about equal |

The first version waited for three slow checkpoints. At 50,000 events/s the tasks moved after 12.5 s. At 200,000 events/s each
checkpoint took over 10 s, they moved after 33.7 s, and the scenario failed. A total of 5 s now suffices, except in an epoch's first
checkpoint, in which only some workers restore from the blob store. The tasks then moved after 11.3, 12.4 and 12.9 s, on a shared machine.

An avoided worker has no tasks by which to judge it, so it returns after 5 minutes, and the period doubles if it is still slow.
