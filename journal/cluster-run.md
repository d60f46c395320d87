# Measuring the main job on separate machines

## Problem

On one machine the analysts' p95 was 0.3 to 0.4 s. On separate machines it was tens of seconds, and `bench mixed` could not
say why: it reported no traffic and no waits, its producer shared the analysts' link, and a large history was made of copies of one part.

## Options for the harness

| Option | Outcome |
| --- | --- |
| A shell script per role | Not built: it would repeat the launcher's Kafka, Garage and JVM settings |
| The launcher with a host list (`cluster create`, `cluster start --host`) | Chosen. Garage's node ids and the S3 key must exist before any node starts, so the launcher generates them. Two wrong guesses cost a start each: Garage accepts no host name as a listen address, and its CLI needs `node_key.pub` beside the key |
| A producer that takes requests from the driver | Not built. A shared `--start-time` gives both the topic name and the clock's origin, and the send times return through a Kafka topic |
| Rate limits on one machine (`scripts/emulate-machines.sh`) | Works with `tbf`; the kernel at hand had no `netem`, so there is no latency. At scale 0.3 with 3 workers and 100 Mbit/s, without streams or a kill, it did **not** show the collapse: p95 was 0.55 s beside the nightly join |
| A quarter of the cluster run: 8 workers, 3 Garage nodes, scale 10 | Shows the collapse, and was used for the iterations |

## Where the time went

The engine of 6420d16 with counters, on the quarter cluster, one run each. The mixed run measured 120 s with the kill.

| | Analysts alone, 75 s | Mixed |
| --- | ---: | ---: |
| p50, s | 0.089 | 8.6 |
| p95, s | 0.49 | 36.0 |
| Query tasks waiting for scans, s | 43 | **11,621** |
| Query tasks waiting for shuffles, s | 117 | 223 |
| Query tasks waiting for a core, s | 58 | 121 |
| Read from the store, MB | 144 | 7,894 |
| Shuffle bytes of queries, MB | 4,453 | 7,213 |
| Replica bytes, MB | 1,599 | 10,862 |
| Freshness p99, s | | 79.8 |

97% of the waiting was for scans, not for shuffles or CPU. The history is 2.8 GB, and the workers read 7.9 GB from a store that
the nightly join's uploads kept saturated. The 7.9 GB include the reads of the nightly output and of the views.

## The network of these machines

Between two machines of 2 cores, with closed-loop requests, and 100-byte requests on a further connection:

| Bulk bytes in flight | MB/s | Small request p50, ms | p99, ms |
| --- | ---: | ---: | ---: |
| None | | 3.6 | 5.7 |
| 1 MB on 1 connection | 62 | 2.5 | 6.5 |
| 1 MB on 8 connections | 138 | 4.7 | 10.6 |
| 4 MB on 4 connections | 135 | 4.8 | 9.3 |
| 16 MB on 16 connections | 163 | 19.7 | 257 |
| 128 MB on 32 connections | 209 | 36.7 | 517 |

The receiver used about one core at 140 MB/s, tunnel included.
