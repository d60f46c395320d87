# Pushed against pulled shuffle

## Problem

A consumer starts when its producers have ended, and then pulls. The network is idle during the scan, and q14's readers waited 3 s in all, of
11 core-seconds of elapsed time. A batch job also sends each byte twice, to its reader and to its replica.

## The pushed design

Commit `511a420` has it, behind `-Dcrossdock.pushShuffle=true` on the masters, and the next commit removes it. It was measured before
workers cached partitions of tables, and is untested with that cache.

The coordinator gives each worker a range of partitions before the producers start. A producer still writes its own segment, and sends each
owner its blocks in pieces of 192 KiB as they fill. Its own range goes to a neighbor, so every block has two copies. Consumers prefer the
owner, read locally, and pull what is missing. The coordinator does not yet count the slices as a replica after a loss.

## Measurements

The machines are those of [network-priorities.md](network-priorities.md). Both designs ran in the same processes, in 3 alternating rounds.
Answers were not checked.

| Median (executions) | Pulled | Pushed |
| --- | ---: | ---: |
| q14, ms | 341 (18) | 357 (19) |
| q15, ms | 876 (6) | 908 (7) |
| q14 beside the nightly join, ms | 394 (54) | 373 (53) |
| q15 beside the nightly join, ms | 906 (17) | 927 (18) |
| The same, p95 of q14; of q15, ms | 565; 1,269 | 504; 1,395 |
| Bytes of q14; of q15, MB | 175; 497 | 203; 575 |
| Wait of q14's producers; of its consumers, s | 0.0; 2.8 | 2.6; 0.0 |

We had expected a fifth less time. The wait only moved from the consumers to the producers. A scan task is short and fills few pieces, so it
sends much of its output at its end. An overlap also has little to use, because the transfer needs the same cores as the scan.

The nightly join took 36-42 s with either design, but its runs spanned the rounds. It waits for the blob store, so halving its shuffle bytes did not show.

## Decision

Pulling stays. Pushing sends 16% more bytes for a query, whose pulled output needs no replica in its first 3 s. It fixes the placement before sizes
and skew are known, and its messages number producers times workers, whereas one pull covers 256 producers.

It is worth another trial for a batch job that the network limits, with slices merged at the owner and producers that do not wait for acknowledgements.
