# Parquet pages or lighter encodings on the workers' disks

## Problem

The [shard store](shard-store.md) keeps a table's Parquet pages unchanged. It could transcode them to the column cache's bit-packed blocks, which need no running sums,
page headers or zstd, and allow random access.

## Measurement

We did not build a transcoding store. The column cache has that encoding, so a scan from it bounds the gain: it reads nothing and verifies no checksum.
These are medians of three runs of `ParquetBenchmark` at `963f0f36`, on one thread of an idle AMD EPYC, with the files in the page cache.

| Column | Parquet: ns; bytes per row | Bit-packed in memory: ns; bytes | With a read of 0.46 ns per byte |
| --- | --- | --- | --- |
| `hub_id` | 0.95; 1.52 | 0.30; 1.41 | 0.95 |
| `route_id` | 1.02; 2.27 | 0.36; 2.16 | 1.35 |
| `customer_id` | 1.07; 2.65 | 0.39; 2.54 | 1.56 |
| `charge` | 1.41; 2.02 | 0.44; 1.93 | 1.33 |
| `shipment_id` | 1.60; 2.27 | 0.53; 2.23 | 1.56 |
| `event_time` | 1.60; 2.64 | 0.51; 3.82 | 2.27 |
| `event_type` | 0.71; 0.39 | 0.28; 0.41 | 0.47 |
| `event_id` | 1.74; 0.01 | 0.66; 1.66 | 1.42 |
| `temperature_c` | 1.59; 0.22 | 0.49; 0.74 | 0.83 |
| `note` | 3.04; 0.26 | 0.42; 1.48 | 1.10 |
| `tracking_code` | 12.9; 7.20 | 0.60; 14.03 | 7.05 |
| All 14 columns, bytes | 27.0 | 37.9 | |

0.46 ns is a direct read, a checksum and a copy on the trial's machines. Parquet pages pay it too, in place of the cheaper read that their column includes.
So the saving is at most the difference of the first two columns, less the cost of the additional bytes.

- **Numbers** would save at most 0.7 to 1.1 ns per value, in about the same bytes; sorted ones less. In a loop over one page, unpacking takes 0.09 ns, and deltas with their checksum and copy about 0.4.
- In the profile of q16, decoding pages, their checksums and the copy to the batch had 22% of the samples, and in the medium queries 12 to 31%. Unpacking would keep part of that.
- **Distinct strings** would take half the time, in twice the bytes.

## Decision

The store keeps Parquet pages. Transcoding would save at most a fifth of a typical scanning query, and need 40% more disk. Each fill would also decode and encode its columns
on a cluster whose cold start is already its worst phase, and a reader could no longer fetch the same byte range from a replica or from the blob store.

The light encodings stay where they are written anyway: in the column cache and in [projections](projections-on-shards.md#format).
The writer instead [avoids zstd where it saves little](uncached-cpu.md#changes). A workload that mostly scans distinct strings would be the reason to decide again.
