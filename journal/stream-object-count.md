# Objects per checkpoint

## Problem

300 windowed views on 50 sources, with 8 events/s per source, lag by more than 30 s on three Garage nodes that fsync to one disk. A write takes about
1 s there, whatever its size, so the limit is the number of requests.

A checkpoint of one view writes a state file and a data file for each of its 3 key groups, and about 3 files of Iceberg metadata. An idle view writes none.

## Options

| Option | Objects per view, computed | Cost |
| --- | ---: | --- |
| As before | 9 | |
| Pack the state files of a job and worker | 6.5 | A format change, reference counts, and erasure of one view within another's object |
| **One key group for a small view** | 5 | None: rescaling exists |
| Both | 4.5 | |

Packing was not built. It would add 10% to the chosen option.

## Results

Each row is one run of 60 s, in this order. The machine and its disk were shared, with a load average of about 50 and more during the last two runs.

| Rule for merging key groups | Lag p50 | Maximum | Longest checkpoint |
| --- | ---: | ---: | ---: |
| After 2 checkpoints whose writes take over 1 s | 18.3 s | 33.2 s | 21.4 s |
| Never (`key_group_merging` off) | 20.9 s | 34.9 s | 19.9 s |
| **If the cluster runs 64 outputs** | 15.4 s | 24.6 s | 13.1 s |
| Never | 29.4 s | 59.3 s | 43.6 s |
| **If the cluster runs 64 outputs** | 21.2 s | 37.8 s | 20.7 s |

The first rule was the wrong guess. Two slow checkpoints already exceed the promise. It also had to tell a slow store from a slow worker. The
number of outputs is known before any overload, and with few outputs the request rate is no limit. The threshold of 64 was not tuned.

The maximum falls by about a third, but **the promise of 30 s held in only one of two runs**. Of the remaining 5 objects, 3 are the master's. The next
step is to keep a view's newest metadata in the log, and write Iceberg's files less often.
