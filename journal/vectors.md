# Vector representation and batch ownership

## Problem

Every operator, the exchange encoding and the Parquet reader share one in-memory format, so it is the hardest thing to
change later.

## Measurements that decided it

Single-core prototypes on Temurin 25, AMD EPYC with AVX-512, made before the engine existed. Differences under 25% are noise.

| Kernel, ns/row | Heap arrays | Shared `MemorySegment` |
| --- | --- | --- |
| Filter, branch-free | 0.74 | 0.92 |
| Filter, Vector API `compress` | 0.14 | 0.12 |
| Multiply, one range check per batch | 0.16 | 0.59 |
| TPC-H Q1, Vector API kernels | 8.2 | 11.8 |

- One scalar segment kernel went from 0.54 to 278 ns/row in a JVM that used both confined and shared arenas. The cause was
  not found.
- Q6 took 10.4 ns/row with batches of 128 rows, 5.6 with 1,024, 4.0 with 4,096 and 3.1 with 65,536. Q1 was flat from 4,096.
- A class generated per query broke even with precompiled kernels at 36 to 43 million rows for Q1, and never for Q6. Most
  queries read fewer rows than that on one worker.

## Options and choice

| Question | Options | Choice and reason |
| --- | --- | --- |
| Storage | Heap arrays; off-heap segments | Heap arrays: faster scalar loops, and no 500x trap |
| Code | Precompiled kernels; generation per query | Kernels: no compile time on short queries |
| Ownership | Immutable batches left to the collector; borrowed, reused batches | Borrowed. A 32 KB column stays in L2 when it is reused. The price is that a consumer must copy what it retains |
| Selection | A selection vector on every batch; dense batches | Dense between operators, selection vectors inside scans, filters and joins. Each operator then has one code path, and a scan has already applied the selective filters |
| Builders | A builder class per type; vectors that append | One class: half the copy loops |
| Strings | Offsets; 16-byte views; start and length | Start and length over one byte array, which can be a decompressed page. Gathers copy values of up to 16 bytes with two 8-byte stores |
| NULLs | Bitmap; `boolean[]` | `boolean[]`, absent when there is no NULL: no bit arithmetic in gathers |

The last four were decided by reasoning and were not measured against each other. Dictionaries are the exception to
borrowing: they are immutable, so hashes and predicate results can be cached by identity.
