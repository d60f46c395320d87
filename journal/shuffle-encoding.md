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
