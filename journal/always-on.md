# What grows in an always-on cluster

## Problem

A month cannot be waited for, so `bench scenario always-on` accelerates event time 768 times and compares the last quarter of an
hour with the second. Linear growth gives a ratio of 2, and the limit is 1.5. The views have no retention, so their bytes must
grow; everything else must not. All figures here are from a shared machine, whose load average varied from 30 to 260.

The oracle had one dense array per window, which does not fit for 276,000 windows. It now starts each window as a sorted list.

## Pins

A statement pinned a log index, so one open cursor kept every file that any view replaced after it.

| Option | Result |
| --- | --- |
| Pin only the tables that the statement reads | Not built: a cursor on a view would still keep a new file for every checkpoint |
| Pin the version of every table at that index | Not built: it needs no plan, but keeps a dropped batch output that the statement never reads |
| Pin the index while planning, and then only the table versions in the plan (chosen) | Below |

The collector reads a pinned version's manifests when it first meets garbage of that table, deletes the rest of the entry, and
keeps the pinned files in it. A write widens its pin again before it prepares its commit.

Five minutes at 4,000 events/s with one open result, one run each; second and last quarter:

| | Blobs | Table metadata (MB) | Blob store (MB) |
| --- | --- | --- | --- |
| `--disable-defences narrow_pins` | 3,892; 8,024 | 15.4; 32.2 | 469; 1,003 |
| Narrow pins | 1,125; 1,329 | 3.9; 4.4 | 210; 382 |

## Masters

The guess was that range manifests would dominate a master's heap. They do not. It grew by 12 MB a minute because the manifest
cache kept each replaced manifest for 30 minutes. It now keeps the latest version of each table, and others for one minute.
Growth is then under 2 MB a minute, and most of it is Ratis's cache of log segments, which drops at each purge.

With a snapshot every 10,000 entries and segments of 32 MB, the log would not have been purged once in the hour. With 1,000
entries and 16 MB it is purged about every 20 minutes, and stays between 4 and 25 MB.

Kafka deletes only closed segments, which a slow topic never fills. The benchmark's topic now sets `segment.ms` to its retention.

## Merging old ranges

Each range of 100,000 groups kept one file, one segment and one manifest.

| Option | Drawback |
| --- | --- |
| Archives, from which a late event takes one part by a deletion vector | Not built: a second storage format and a background task, for a smaller constant |
| Merge in memory, in a checkpoint, with the existing steps (chosen) | The size is bounded by memory, and a late event must split the range again |

The limit is in bytes, because 700,000 groups with long keys would exceed the pool. Only ranges that are a day behind the
watermark and idle for 10 minutes merge, and the key groups of a view take turns. On 1 GB workers, merged segments had 10.8 MB
against 2.1 MB, so old state takes a fifth of the files. The hour was not repeated with the defence disabled. By estimate it
would end with about 400 more files, beside the 900 that await expiry at any time.

The first test of merging passed and later timed out. The memory pool of its workers, or the size of its groups, had changed, so
that each range was over half of the limit and counted as complete. The test now has narrow groups, and six ranges merge even
if they are far below the limit.

## The hour

The always-on run has 3.6 million events over 32 days of event time, 26.9 million final groups, 1,780 checkpoints and 8,824
statements. 27 events changed a window that was 30 days old, and freshness p99 was 2.5. **It exits with 1**, because two ratios
exceed 1.5.

| Largest value, or median time | Second quarter | Last quarter | Ratio |
| --- | ---: | ---: | ---: |
| Live heap of a worker, without its cache (MB) | 88 | 92 | 1.05 |
| Live heap of a master (MB) | 78 | 86 | 1.11 |
| Disk of a worker (MB) | 7.0 | 13.3 | **1.91** |
| Disk of a master (MB) | 20 | 24 | 1.21 |
| Disk of the broker (MB) | 234 | 234 | 1.00 |
| Table metadata (MB) | 4.4 | 4.6 | 1.05 |
| Files in the blob store, whose data grows from 435 to 806 MB | 1,165 | 1,294 | 1.11 |
| Checkpoint | 0.103 | 0.164 | **1.59** |
| Query on the recent windows of a view | 0.021 | 0.024 | 1.19 |

- Worker disk: 7.0 MB against 13.3 MB. One sample is above 7.2 MB, in the minutes in which month-late events first reach merged
  ranges of 10 MB. Their parts stay on the local disk until they are cold.
- Checkpoint median: 0.103 s against 0.164 s. The third quarter's mean equalled the second's. In the last 10 minutes the static
  short queries slowed as much, under other load on the machine, and the late events began to reload merged ranges. The run
  cannot separate these causes. In the five-minute runs, which reach 10 million groups, the ratio was 0.6 and 1.1.
