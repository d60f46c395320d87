# Shuffle encoding and partitioning

## Encoding

A trial with four 64-bit columns, including CRC32C and the file write, gave 0.45-0.48 GB/s and 53% of the input size
with LZ4, and 1.4-1.7 GB/s and 31% with byte-aligned frame-of-reference encoding. We use the second and no compressor.
It also allows random access, so the column cache shares it. High-cardinality strings stay uncompressed.

## Partitioning

The first version had two strategies. Up to 128 partitions, it scattered each batch to a buffer per partition. Above
that, it collected 32 MB and gathered each partition from it. A flight recording of the benchmark put half of all
samples in the gather loops, and the second strategy was 2 to 3 times slower, as expected of cache misses.

The present version scatters to at most 64 groups of adjacent partitions, and sorts a full group by partition, hashing
its keys again. It also writes blocks at 2,048 rows and not 4,096, which halves the buffers.

CPU nanoseconds per row to partition, encode and checksum 2 million rows; median of 9, one run of each version, on a
shared AMD EPYC virtual machine. *Mixed* is two 64-bit columns, an integer, a double and two strings.

| Partitions | Four integers, before | after | Mixed, before | after |
| --- | --- | --- | --- | --- |
| 1 | 7 | 7 | 37 | 33 |
| 16 | 24 | 18 | 73 | 53 |
| 64 | 31 | 25 | 104 | 86 |
| 256 | 65 | 31 | 277 | 83 |
| 1,024 | 70 | 40 | 279 | 104 |

Decoding takes about 4 ns and 7 ns per row.

## Dictionaries

A dictionary column used to be flattened in the buffer, and its dictionary rebuilt for each block. For q14's
`service_level`, copying and hashing took 7% of the query's CPU samples. The buffer now holds ids from one table of values
per column, until that has 4,096 values, and a block renumbers the entries that it uses. The buffer also stores each row's
partition, instead of hashing the keys again.

Integers are now narrowed with a SIMD byte permutation. That loop had 2.7% of q14's samples, and the gain is within the noise.

## Compression between hosts

The trial above had no network. On the machines of [network-priorities.md](network-priorities.md), a byte costs 14 ns of CPU. q15 sent
838 MB: 0.7 s of the 8 links at 150 MB/s, and 12 CPU-seconds. Any method below about 10 ns per saved byte pays there, and none does on one host.
So a worker compresses only if it has a peer on another host. The compressor rewrites the sections of a finished block, and the
reader restores it, which leaves the decoder and the column cache unchanged.

One column in blocks of 2,048 rows; the best of 200 passes on a shared AMD EPYC machine:

| Values | Method | Bytes a row, before; after | Added ns a row, both directions |
| --- | --- | ---: | ---: |
| Random ids below 50 million | Bit packing | 4.0; 3.3 | 3.6 |
| Timestamps in whole seconds | Common divisor | 6.0; 2.9 | 4.2 |
| Log-normal amounts | A width per 32 values | 3.0; 1.9 | 3.4 |
| Formatted codes of 27 bytes | Differing bits | 29.0; 6.9 | 15 |
| URLs | Zstandard level 1 | 33.6; 4.4 | 53 |

With the replica delay and without windows, compression took q14 from 575 to 446 ms and q15 from 1,197 to 1,012 ms; q16 stayed at about 420 ms.
q14 sends 175 instead of 254 MB, and q15 497 instead of 838 MB. Under the first design of the windows, q14 took 761 ms without the integer
methods and 699 ms with them. There, Zstandard for all strings gave q15 the same time as the differing bits (1,430 and 1,427 ms), because the window was
the limit. That method stays for its lower CPU time.

## Small blocks

More workers mean more partitions, and so smaller blocks. With the partition count forced on the same 8 workers and data:

| Partitions | 32 | 64 | 128 (default) | 512, as on 32 workers | 3,200, as on 200 | 3,200, uncompressed |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| q14, median ms | 413 | 407 | 456 | 432 | 526 | 593 |
| q15 | 902 | 951 | 990 | 997 | 1,326 | 1,546 |
| q16 | 357 | 341 | 337 | 328 | 356 | 364 |

Blocks cost little up to 512 partitions, and compression still pays at 3,200. Fewer partitions help q14 and q15 and hurt q16, so the
count is unchanged. Pages of 1.9 MB with 16 MiB of prefetch, instead of 448 KiB and 4 MiB, gained nothing (q14 357 against 341 ms, q15 861 against
876 ms). None of this measures the additional requests of more workers.
