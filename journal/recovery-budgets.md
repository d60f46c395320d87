# Budgets for recovery

## Problem

With five cold workers per core, each master of a 1,000-worker cluster declared over 4,000 losses, although no process died. 33,539 tasks
reran, 55 of 61 queries did not finish, and each worker had about 1,000 open descriptors.

## The loops, and what bounds each

These come from reading the code.

| Loop | Bound |
| --- | --- |
| A starved worker is declared lost, and its reruns and cache fills starve the next | The timeout is 30 s instead of 5 once more than 9 workers, and a tenth of all, were 2 s late within a minute. A closed connection still counts at once |
| Every worker probed a lost one, with a new connection and handshake. This fits the descriptors | Only a worker with a connection probes; the others do at their first read |
| Each loss was a message to every worker, which rebuilt its peer lists | Above 32 workers, losses are sent once per 250 ms |
| Up to half of the workers replayed four queries each, per master | 64 replayed queries at a time per master |
| Only task slots limited reruns | See below |
| A name lookup blocked an event loop that carries Raft and heartbeats | Lookups have their own threads |

Lateness is counted over a minute, because under starvation few workers are silent at the same moment. The cost is that a rack of 21 of 200
workers that loses power is noticed after 30 s.

## Result

The 1,000-worker run has not been repeated. As a small substitute, 20 workers of 256 MB shared 4 vCPUs of a busy machine. For 40 s, each was
stopped for 2 to 8 s after every 0 to 16 s, while an aggregation of 20 million rows arrived every 2 s. Each version ran once, and all 20
answers were right. The changes were not measured separately.

| Version | Workers declared lost | Tasks | Retried tasks | Median; slowest query, s |
| --- | ---: | ---: | ---: | ---: |
| `20858241` | 32 | 1,185 | 1,516 | 24.8; 44.2 |
| With these bounds and [worker tasks](worker-tasks.md) | 6 | 622 | 24 | 16.0; 24.5 |

## Reruns

A fixed share of the cores would slow the common case: a batch join that loses 5% of a shuffle would rerun it on a quarter of the cores while
its consumers wait on the rest. So a job counts only the *other* jobs' reruns against the budget, and always has one task. Queries stop at half
of the cores and batch jobs at a quarter, which gives queries the priority without a queue.

## Finished stages

A stage's output was deleted once its consumers' output had replicas. The loss of both copies of 2 later outputs then reran 32 of 59 tasks.
Output now stays until any worker has used a quarter of its disk limit. The threshold is low because a heartbeat is up to 500 ms old, and a
full disk fails a job where a double loss only slows it.

## CPU starvation

Cold workers of 256 MB with empty disks, 3 masters, 3 Garage nodes and the client shared 4 vCPUs of a busy machine. `bench analysts` sent the same 28
queries in 60 s, at scale 0.5. The versions alternated, and also differ by unrelated changes of the engine. No master lost its quorum, and every answer was right.

| Workers per core | Version | Retried of about 590 tasks | False losses | p95, s |
| --- | --- | --- | --- | --- |
| 5 (20 on 4) | With the bounds above | 36; 13; 31 | 0 | 18.8; 18.5; 14.9 |
| | With the starvation factor | 0; 0; 0 | 0 | 17.6; 17.5; 16.4 |
| 18 (36 on 2) | With the bounds above | 75 of 526 | 3 | 14 queries unfinished 30 s after the load |
| | With the starvation factor | 0 of 542 | 0 | 12 unfinished |

We expected false losses, but at five per core there were none. The repeats came from the two faster detectors, hedging and speculation after a stall;
the runs do not separate them. Each sees one late worker at a time, so neither sees mass suspicion. A hedged output also restarts all its readers, which
are as many as the workers.

| Option | Against |
| --- | --- |
| A smaller hedge budget | It is spent on false suspicions first, and then a frozen worker costs 5 s again |
| Timeouts from recent probe delays | The evidence arrives with the first false suspicions, and an idle cold cluster has none |
| **Timeouts from the workers' elapsed time per CPU second** | Blind to an overloaded network or disk |

Only the last was built. Heartbeats already have both times, and the synthetic warm-up supplies them before the first query: the factor was 10 when
the workers had registered. It removes the repeats, but latency did not change measurably at this width. At 18 per core the load exceeds the capacity, and queries queue.

## Raft's threads

Raft shared the event loops with the reports of every worker, and served calls on virtual threads, whose carriers planning sessions can occupy. It now has its own
connections, event loop and platform threads. A second port would have changed every deployment, so the greeting marks such a connection, and
the accepting node moves it. `RaftMetadataLogTest` reads and commits while all shared loops are blocked. The runs above show no gain from it, because their quorum held before.

## Not built

- The budgets are per master.
- Idle connections stay open, so a worker has up to two descriptors per peer. Closing one means a failure to stream channels and replicas.
- Reads into the disk cache have no budget beyond the blob store's windows. The workers fetched 93 to 116 MB in the runs that recorded it, at either density.
