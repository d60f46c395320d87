# Hedged attempts for short queries

## Problem

A frozen worker held every query that had a task on it until failure detection, for up to 5.5 s. The target is 0.5 s.

## Options

Only the last was built.

| Option | For | Against |
| --- | --- | --- |
| A shorter failure timeout | No new mechanism | One collection pause discards a batch job's outputs and restarts streams |
| Repeat any attempt that is later than its siblings | Also covers slow workers | A lookup has no siblings. Each query pays the delay, and with one of 4 workers frozen, 25% of the attempts need a hedge, far above the budget. Skew and cold caches also look late |
| **A late query probes its workers, and a silent one is suspected** | Later queries avoid the worker and need no hedge. A busy worker still answers | Does not help with a worker that answers but is slow |

A query probes from its second tick of 100 ms, and two ticks without any message make the suspicion. So the delay is 300 to 400 ms.

A second attempt alone was not enough:

- Output that the worker committed before it froze has no replica yet, and its readers hang. The query computes it again and restarts them.
- With S3 tables, the new attempt would ask the frozen owner's cache and wait 2 s. The master tells the workers of each new suspect.
- An indeterminate output has its replica before its commit, but the master learned of it only from a second message. In seed 3,111 of the
  simulation, the producer froze between the two, and the client already had rows. The commit's own list of holders now counts.
- A long scan keeps the suspect in its layout. A pause of 300 ms would otherwise move a worker's whole share to cold caches.

"Short" first meant at most one CPU-second per worker. That counts only attempts that have ended, so every query looked short at first. On
680 million rows, a join often ran a scan task of 17 million rows twice, probably after a collection pause. A query of many rows is now hedged
only once its attempts on all other workers have ended.

## Result

Two workers of 2 cores with local tables, on a busy machine. One got `SIGSTOP`, and one client ran lookups, aggregates and joins for 3 s. The
settings alternated.

| | Slowest query, ms | Second slowest | Queries finished |
| --- | --- | --- | --- |
| With `hedging` | 370; 407; 367 | 44; 63; 51 | 152; 156; 145 |
| Without | 4,740; 4,927; 4,953 | | 1; 1; 1 |

With Garage and 3 workers of one core, the slowest queries took 352, 325 and 406 ms. It has not been timed under load.

## Readers continue

A hedge used to delete the suspect's output and restart every reader, which on 200 workers is 200 tasks for one collection pause. The output now stays while its task reruns.
A reader leaves the suspect only when the rerun's commit arrives first, and repeats only if it has already read a part of the old output. Stages on bucketed copies
receive no commits, and still restart. This was not timed by itself.

## What still waits for failure detection

- A client that reads a stored result from the frozen worker, or a large result that awaits its replica there.
- An indeterminate output that no peer accepted, once the client has rows: a rerun would fail the query.
- Every query, if more than one worker in 20 is silent.
