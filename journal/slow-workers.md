# Workers that lack CPU

## Problem

A stage ends with its slowest task. With 32 workers, nearly every query has a task on each of them, so one worker with a fifth
of its CPU sets the latency of all. Such a worker still sends its heartbeats in time, so the failure detector keeps it.

## Options

| Option | Outcome |
| --- | --- |
| Compare task durations between workers | Not built. A cold cache or a skewed input also makes tasks slow, and a worker avoided for a cold cache never warms it |
| Run a second attempt of each slow task | Not built. The query first waits to see that the task is slow, which for a short query is most of its budget. It would also cover slow disks and links, which the chosen option does not |
| Compare the elapsed time of a worker's quanta with their CPU time | Chosen. Heartbeats carry both, and the ratio depends on neither the cache nor the input |

The master avoids a worker whose ratio exceeds 2.5 times the median, for 60 s. The period doubles, up to 8 minutes, while the
worker stays slow. At most one worker in 8 is avoided. These constants were not tuned.

## Measurements

The slow-worker variant of [the cluster run](cluster-run.md), seed 41, one run each. One worker's process was stopped for 16 ms
of every 20 ms. Avoidance was on in every run, so its gain by itself has not been measured at this size.

On cc8dc4ac, p95 was 1.11 s, against 0.37 s with no slow worker, and p95 of the short queries was 1.06 s. That is the locality
wait of 1 s: the worker had been excluded after a stall, but scans still preferred it as the owner of their cached files and
waited for it. Since 5fef3922, an excluded worker is no preferred location.

On 42b183e5, p95 was 0.435 s, against 0.29 to 0.30 s with no slow worker, and p95 of the short queries was 0.117 s. That is 1.5 times,
and the target is 1.3; the remainder was not traced. Every answer was right and each event was counted once, but two checks failed: the
producer fell 14 s behind, and the first nightly join found the table of a warm-up that had not ended.
