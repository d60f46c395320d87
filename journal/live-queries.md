# Queries on live data

## Problem

On 32 workers, queries on the last minute of a view or a sink's table had a median of 0.9 s and a p95 of 3 s, while the other
classes had a p95 of 0.1 to 0.6 s. Beside the nightly join, a small GET takes 0.45 s and a checkpoint's PUT about 1 s, so any
request to the store decides a query's latency. The code had four such paths:

| Path | Change |
| --- | --- |
| A query precedes the owner's copy of a new file, which has the lowest priority | The owner remembers the writer, and reads from it at the query's priority |
| A writer that has never scanned the table caches nothing | Streams always cache their files. Owners copy those only when they are read |
| A master that did not commit a version reads its metadata file, manifest list and manifests in series | The writing master sends them to the others during its own PUTs |
| The masters' cache admitted by frequency, so a full one could reject a new file | LRU eviction |

Rejected without a measurement: loading each version when its log entry applies, which adds GETs and still makes the first query
wait; and a higher priority for all copies, which spends the queries' bandwidth on files that may never be read.

## Measurements

8 workers, 1 master, 3 Garage nodes, 100,000 events/s, 75 s without a kill. Each column is one run with 15 live queries.

| | Before | The four changes | Also 4 key groups instead of 8 |
| --- | ---: | ---: | ---: |
| Live queries, median and maximum, s | 0.16, 2.71 | 0.12, 0.36 | 0.08, 0.13 |
| GETs of short jobs | 491 | 98 | 97 |
| Checkpoint PUTs of workers | 2,691 | 2,348 | 1,595 |
| Their mean latency, s | 0.90 | 1.28 | 0.86 |
| Freshness p99, s | 7.7 | 9.1 | 5.9 |
| Nightly join under load, s | 47, 48 | 35, 75 | 36, 49 |
| Nightly join alone, s | 25 | 28 | 24 |

The first two runs followed a restart and the third did not, so its query times also gain from warm JVMs. The four changes were
not measured separately. With one master the broadcast has no effect; `TableMetadataBroadcastTest` shows that it removes the reads.

## Requests per checkpoint

Each key group writes a state segment, a data file and usually a deletion vector per checkpoint, so the default is now at most 4
key groups. The cost is that a view which needs more than 4 cores must set `parallelism`. Freshness still misses its target of
5 s. One object per worker for all segments and vectors would save more requests, but changes the stored format and was not built.

With 4 key groups, the same 8 workers sustained 400,000 events/s for 60 s. Freshness p99 was 9.4 s, and the slowest of 10 live
queries took 0.17 s.
