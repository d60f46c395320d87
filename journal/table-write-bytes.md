# Fewer bytes in large writes

Three Garage nodes take 60 to 72 MB/s (`store-congestion.md`), and eight workers encode far more. The nightly join wrote 51 bytes a row,
1,680 MB at scale 10, so the store alone needed 24 s or more. Bytes were the only large lever.

## Row order and encodings

Two thirds of the columns are the same for the 8 events of a shipment, but those rows arrive far apart. Bytes per row at scale 2:

| Option | Bytes |
| --- | ---: |
| Arrival order (51 at scale 10, where more producers interleave) | 39.9 |
| Each task sorts by the join key | 24.2 |
| **Also `PLAIN` and zstd for integers in short runs** (21.9 at scale 10) | 20.3 |
| Bound: PyArrow, the best of six encodings for each column, zstd level 1 | 17.6 |
| The same at level 3; at level 9, with 2.5 times the CPU time | 17.7; 17.5 |

Deltas turn a run into a large value, zeros and another large value, all at full width, and the dictionary's bit-packed indexes hide runs from zstd.
We expected higher zstd levels to be worth the idle CPU, but they gain nothing on pages of 8,192 values. Of the remaining 2.7 bytes, one would
need strings without a dictionary, which scans rely on, and the rest is entropy coding of single columns.

The optimizer chooses the order, because it knows the key and the sort can spill. A sort inside each row group would need no plan, but a row group holds
only a fraction of each key's rows. The cost is in uncached reads: summing seven of the repeated columns from local files takes 265 ms of CPU instead of 118 ms, with
either encoding of the sorted rows. For that reason, and because a disk is not the bottleneck, a directory warehouse keeps the arrival order.

## Against the roofline

730 MB at 65 MB/s is 11.2 s. The join takes 19 to 25 s instead of 32 to 36 s, which is at best 59% of that roofline; the target of 80% is missed.
In the best run the store was idle for the first 4.5 s of scanning, shuffling and sorting, and then took 50 MB/s, or 77%. Workers finished between 10 and 18 s.

Smaller tasks start uploading sooner and balance the end: one, two and four waves of tasks took 25.6 and 23.8 s, 25.1 and 22.5 s, and 21.3 and 21.1 s, in alternation.
We kept one wave, because four write files of 6 MB, and a larger job has many waves anyway.

## One large partition

A partitioned write is shuffled by partition value, so one core sorted and wrote a whole partition. The coordinator now divides such a partition by producer task, as it does for
a skewed join. Ranges of the sort key would prune better, but need a sampling pass. Pieces have about 32 MB or more, so a small insert still writes one file per partition.

Writing 13 million events to one sorted partition took 23.3, 18.5 and 18.2 s in one task, and 14.4, 11.3 and 10.8 s divided. The first of each followed a restart.
Two earlier divided runs, beside the end of another benchmark, took 36.1 and 10.0 s.
