# Parquet encodings and the column cache

Current figures and their command are in `docs/tables.md`.

## Our own decoder and encoder

In a trial on 20 million rows, a prototype decoder read dictionary columns at 407-893 million rows/s, against 68-186
million for DuckDB, Trino's reader and Hardwood, and 23-42 million for parquet-java. No library offered caller-owned
buffers, dictionary vectors and selective decoding together. Iceberg's Parquet writer also needs 48 MB of Hadoop.

The format code is its own module, `parquet`, and not part of `connectors` as first designed: masters read footers for
`read_parquet`, and prune files with the same predicate code as workers use for pages.

The decoder unpacks a whole page and then copies or gathers from it. That costs one more copy than decoding straight
into the output. In return a page with NULLs and a dictionary page have one form, values and an index per row, so every
encoding has one selective path.

## Do not compress numbers

In the same trial, zstd was about 90% of the time to scan a plain 64-bit column, so a faster decoder could gain little.
The writer avoids the codec: integers are `DELTA_BINARY_PACKED`, and a chunk is compressed only if that saves a quarter
of its first page.

| Our reader, ns and bytes per row | DuckDB's file: plain or dictionary, zstd | Our file: delta |
| --- | --- | --- |
| `event_time` | 15.0, 3.0 | 1.7, 2.8 |
| `shipment_id` | 13.2, 2.6 | 2.1, 2.1 |
| `customer_id` (skewed) | 4.2, 2.1 | 1.7, 2.6 |
| `hub_id` (skewed) | 3.3, 1.3 | 1.6, 1.5 |

The cost is size on skewed columns, where entropy coding helps: the six freight tables take 284 MB instead of 258 MB.

## Strings: a failed attempt

zstd on strings is the largest item in a profile of the nightly join's worker: 16% of the samples, with the whole writer
at 62%. We tried its parameters on one page of each of three columns (bytes, and ns to compress, per value):

| Setting | Tracking codes, 12 bytes | Names, 27 bytes | TPC-H comments, 26 bytes |
| --- | --- | --- | --- |
| Level 1 | 6.1, 10 | 6.6, 72 | 7.4, 96 |
| Level 1, minimum match 7, hash log 10 | 6.1, 9 | 7.3, 58 | 8.2, 97 |
| Level -1 | 11.3, 19 | 8.3, 70 | 8.2, 95 |
| Level 3 | 6.0, 52 | 6.7, 113 | 7.0, 121 |

Nothing is clearly better, and the negative level is worse in both respects on codes. Level 1 stays.

## Cache compressed pages or the exchange encoding

A scan of our own file from the page cache approximates a cache of compressed pages, plus one copy. The exchange encoding
scans 3 to 4 times as fast for numbers (0.4-0.8 against 1.4-2.1 ns per row) and 15 times for distinct strings (0.7
against 10.9), and gathers single rows without decoding their page. It takes 50 bytes for a `shipment_events` row against
27, so it holds about half as many rows in equal memory. We chose it because the hot columns are mostly dense numbers,
whose sizes are close.

We later built the other cache ("Add a switch that caches the stored bytes of column chunks"), and removed it again. The
table has 94 short and medium freight queries at scale 5 on one worker of 8 cores, after a warm-up; three alternating runs on a busy
shared machine, with equal answers.

| Heap | Cache | Task CPU, s | Read from files, MB |
| --- | --- | --- | --- |
| 4 GB: everything fits | Exchange encoding | 8.8, 9.9, 9.9 | 0 |
| | Stored bytes | 8.8, 11.5, 10.9 | 0 |
| 700 MB: most reads miss | Exchange encoding | 9.8, 13.6, 12.7 | 1,845-1,953 |
| | Stored bytes | 13.1, 13.1, 12.6 | 1,687-1,739 |

The difference is smaller than we expected: up to 16% of CPU when everything fits, and 9% fewer bytes read when it does
not. The disk cache and the kernel's page cache already hold stored bytes, outside the heap, so the heap keeps the
exchange encoding.

Sparse columns are its weak case: `temperature_c` takes 7.2 bytes per row against 0.2, and a full scan of `note` is no
faster than from the file.

The exchange decoder's scalar loops took 1.0-1.2 ns per row for 3-byte values, no better than delta decoding, and
nullable doubles 2.5 ns. Byte shuffles and mask loads of the Vector API brought them to 0.4-0.5 and 0.8 ns (single runs
on a busy machine). With a warm cache, scans are 12% of a worker's samples in the freight query mix.

## Round trips to the blob store

On Garage a scan task of the freight queries was blocked for about 40 ms and computed for 7 to 9 ms. Footer, Bloom filter, page
index and pages are consecutive round trips, so the cache evicts columns before metadata, and a remote row group uses
its page index only if it would read 2 MB or more. These thresholds are reasoned, not tuned.

## Wrong guesses

- Statistics were first applied to `JSON` like text. JSON is compared in normal form, so `[ 1 ]` equals `[1]`, and pruning
  by text bounds would have lost rows. The random filter test exposed the difference.
- A mismatch with PyIceberg looked like a bug in our definition levels. PyIceberg 0.11.1 itself turns a NULL list of
  structs into an empty list; DuckDB reads such files as we do.
