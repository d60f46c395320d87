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

## The producer

The first full-size runs did not count, because the producer fell behind its 400,000 events/s.

| Producer | Outcome |
| --- | --- |
| One Kafka client; brokers fsync each append | About 200,000 events/s |
| Several clients on a machine of 4 cores | CPU-bound, and up to 49 s behind |
| 8 clients and a thread per 100,000 events/s, on 8 cores; brokers replicate without fsync | At most 3.2, 17.7 and 16.5 s behind in three runs. The cause of the longer delays was not traced |

Garage keeps the blocks of a dropped table for 10 minutes, which these disks could not hold beside a nightly join that runs back to
back. A script deleted unreferenced blocks early whenever a disk had less than 5 GB free.

## Full size

32 workers and scale 40, one run each. [Performance](third-release-measurements.md#the-cluster-run) has the runs of 42b183e5.

| Commit | Run | p50, s | p95, s | Freshness p99, s | Kill to checkpoint, s | Nightly join, s |
| --- | --- | ---: | ---: | ---: | ---: | --- |
| c75085a | Mixed, seed 1, 120 s | | 0.94 | | | |
| c75085a | Analysts alone, seed 1 | | 0.40 | | | |
| cc8dc4ac | Mixed, seed 41; the producer was 49 s behind | 0.067 | 0.365 | 15.1 | 11.0 | 50.0; 35.8 alone |
| cc8dc4ac | Analysts alone, seed 41 | 0.055 | 0.294 | | | |

Between cc8dc4ac and 42b183e5, three changes came together, so their gains at this size are not separated:

- The cost of a large broadcast counts all the cores that wait for it. By itself, on 4 workers at scale 5 with the analysts alone, it took
  q15 from about 3 s to 0.39 s, the heavy class's p95 from 4.26 to 0.45 s, and p95 from 0.205 to 0.173 s.
- A view has at most 4 key groups by default, which makes fewer objects per checkpoint.
- Scans do not wait for an excluded worker; see [slow workers](slow-workers.md).

**What still limits the run.** Garage keeps a bucket's metadata on 3 nodes, however many it has, so the request rate does not grow with
the store. A checkpoint writes objects for each key group of each view, and their number bounds freshness. The next design is one object
per worker and checkpoint, which changes the stored format. The nightly join is bound by the store too: its best was 59% of the roofline, on 8 workers.

**Variants without a result.**

- *Small memory* (768 MB, cc8dc4ac): 598 of 611 queries had finished after 290 of 300 s, but only 47 million of 116 million scheduled
  events were visible. The producer did not finish, so the run wrote no report and no check completed. Two worker machines were lost
  within minutes of it. Whether the producer, the machines or the engine fell behind is not known.
- *Weak store*: the 6 Garage nodes timed out on each other while 32 machines uploaded the generated files, before any Crossdock node had
  started. The uploads then blocked in socket writes for 7 minutes, because the benchmark's S3 client had no attempt timeout. It has one now.

## Trino

Trino 476 on the same machines, with its file cache and no retries, and with no other load. Its coordinator had 4 cores, like a master,
and was saturated. It was still warming up, so these figures understate a warm Trino with a larger coordinator.

| Arrivals | Measured, s | Connections | p50, s | p95, s | Unfinished |
| --- | ---: | ---: | ---: | ---: | ---: |
| 2/s | 90 | 8 | 10.8 | 25.1 | 1 |
| 2/s | 120 | 12 | 12.6 | 52.8 | 8 |
| 0.4/s | | | 0.52 | 5.9 | |
