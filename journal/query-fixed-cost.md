# The fixed cost of a query is mostly cold code

## Problem

Freight q01 to q08 need 5 to 15 ms of task CPU each. A master that had planned a few hundred of them still used 35 ms of
CPU per query, on cores that it shares with the workers.

A flight recording of that state was flat. Of the samples on the session and network threads, Calcite's validation and
conversion had 18%, the optimizer 10%, encoding and decoding messages 21%, reading the result 7%, the linearizable read
4%, parsing 3% and split planning 2%. No method was worth rewriting. The per-thread CPU times showed the cause: the JIT
compiler had used 28 s and the network threads 9 s. An analyst's query calls most methods a few times, and each of three
masters sees a third of 2 queries/s. So the code stays in the interpreter or in the first compiler's profiling
tier, while the optimizing compiler works through it.

## Options

One master was restarted under running workers, and ran 400 short queries after 10 s. The figures are from a heavily
loaded shared machine, with the cluster on 4 cores; ranges cover two or three runs, and single values are one run.

| Master JVM | Master CPU per query, ms: queries 1-200 | 201-400 | Median latency of 201-400, ms | CPU for `COPY` of a million rows, s: first; fourth |
| --- | ---: | ---: | ---: | ---: |
| Default | 66-89 | 35-39 | 22-27 | 5.4; 3.5 |
| Optimizing compiler 20 times later | 50 | 28 | 27 | |
| The same, and the first compiler 10 times earlier | 45 | 23 | 25 | |
| First compiler only, 10 times earlier | 24-36 | 11-14 | 16-17 | 25.1; 25.3 |
| **Both thresholds, and no branch or type profiles** | 30 | 14 | 15 | 6.8; 3.6 |

The first compiler alone is the usual advice, but makes large results 7 times as expensive. The last option gets the same
latency, because code without profile counters runs as fast as that compiler's best, and hot loops still reach the
optimizing compiler. A master also starts with 10 CPU-seconds instead of 16.

The warm-up after a start now includes the optimizer and the encoding of plans. By itself it changed little (89 to 66 and
73 ms in the first 200 queries), because its 300 rounds stayed far below the compiler's thresholds. It now has 50.

## Plans of short queries

- **The build side was the wrong one.** With an equality filter, the events of q01 and q08 were estimated at fewer rows
  than the 2,000 hubs or 200 carriers, so they were gathered into one task and hashed. For a hot route that was 21,000
  rows instead of 20. A small table needs no stage and cannot grow, so it is now preferred up to about 9,000 rows.
- **Group keys from one table were multiplied.** `GROUP BY hub_id, name` was estimated at 250 times 2,000 groups, which
  gave q05 a third stage. The columns of one scan now have no more combinations than it has rows.

## Not built

- A plan cache keyed by the text without its literals. Literals decide constant folding, pruning and estimates, so only
  Calcite's 18% could be skipped.
- The last stage on the master. It saves one round trip, but moves work to the process that can least afford it.

## Repeated lookups

pgbench looked up random keys in 5 million rows on 32 connections, on 4 vCPUs of a shared machine. The guess was that planning dominated. It had 28% of the
master's samples. The other cause was that the master selected only files, so every row group of the file was a split, and a lookup had several tasks.

| | Before | After |
| --- | ---: | ---: |
| Master CPU per lookup after 25 to 30 s, ms | 2.46 | 1.66 |
| Of that, name resolution by Calcite or its reuse | 0.46 | 0.08 |
| Workers' CPU per lookup, which only row group selection changes | 1.27 | 0.86 |
| Master; workers after 5 minutes | Not measured | 1.30; 0.47 |

- **`AnalysisCache`** keeps Calcite's algebra per session. It has no types and no parameter values, so conversion, folding and pruning still see the real
  literals, and no setting can invalidate it. Each use resolves the relations again, which repeats the privilege check. Caching the optimized plan would save
  another 12%, but needs a proof that no rewrite used a value. Queries of views and of SQL functions are not cached.
- **`RowGroupSelector`** reads a footer in the background after 20 scans of a file, and then removes splits on the master. Reading it at once would add
  a blob store request to each ad-hoc query.

In six alternating rounds at a load average above 100, prepared lookups ran at 0.5 to 4.2 times DuckDB's rate, with a median of 1.5, against 0.6 to 0.7 before. The
remaining profile is flat: message codecs have about 12% of the master's samples, job scheduling 10%, the optimizer 7% and the linearizable read 5%.
