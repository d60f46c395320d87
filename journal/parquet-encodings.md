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

## Scan and encoding times at `20858241`

Nanoseconds per row of one thread, on an otherwise idle 32-core AMD EPYC virtual machine with the files in the page
cache. The data is the 10 million `shipment_events` of scale 1, as DuckDB writes them with zstd (the *source*). Each run
takes the best of 7 alternating rounds; the table has the median of 3 runs, and the worst in parentheses.

```sh
bin/crossdock bench sql --preset demo --scale 1 --workloads freight --statements q02   # generates the data
scripts/benchmark-tables.sh "$HOME/.cache/crossdock/data/freight-scale-1.0-seed-1/shipment_events/*.parquet"
```

| Column | DuckDB 2.0, source | Scan, source | Scan, own file | Scan, cached | Encode | File bytes per row | Cached bytes per row |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `event_id` (consecutive) | 12.4 (18.2) | 13.0 (18.4) | 2.1 (3.1) | 0.8 (1.3) | 8.2 (11.5) | 0.01 | 2.1 |
| `shipment_id` (`BIGINT`) | 14.1 (14.5) | 13.2 (14.5) | 1.9 (2.1) | 0.7 (0.7) | 10.0 (10.2) | 2.1 | 2.0 |
| `event_time` (sorted) | 17.6 (19.0) | 15.0 (16.7) | 1.7 (2.7) | 0.7 (0.9) | 10.0 (10.8) | 2.8 | 4.0 |
| `event_type` (few strings) | 2.9 (3.1) | 1.7 (2.0) | 1.4 (2.1) | 0.4 (0.5) | 24.6 (24.8) | 0.35 | 1.0 |
| `hub_id` (2,000 values) | 4.3 (4.3) | 3.2 (3.3) | 1.6 (2.4) | 0.4 (0.6) | 8.3 (8.6) | 1.5 | 2.0 |
| `customer_id` (1 million values) | 5.2 (6.9) | 4.2 (5.3) | 1.7 (2.2) | 0.4 (0.7) | 9.0 (12.0) | 2.7 | 3.0 |
| `charge` (`NUMERIC(12, 2)`) | 5.9 (6.4) | 4.9 (4.9) | 1.6 (1.6) | 0.5 (0.6) | 9.5 (9.7) | 2.0 | 2.0 |
| `temperature_c` (92% NULL) | 3.6 (3.9) | 3.8 (5.8) | 3.0 (3.3) | 1.3 (2.0) | 4.2 (4.5) | 0.22 | 7.2 |
| `tracking_code` (12 characters) | 35.8 (37.3) | 16.4 (17.2) | 10.9 (11.2) | 0.7 (0.8) | 47.3 (48.4) | 6.7 | 14.0 |
| `note` (text, 97.5% NULL) | 4.6 (4.7) | 3.7 (4.0) | 4.5 (4.8) | 4.5 (4.8) | 9.7 (10.3) | 0.26 | 2.4 |

DuckDB runs `SELECT last(column)`. Our scans only produce the vectors, and read the file on a second thread. These figures are from `20858241`. Integers now scan about 10% faster from files, and cached numbers take about as many bytes as in the file; [the journal](column-cache.md) has that comparison.

The same script times the commits of a view, each with 20 new files, 10 removed files and 10 deletion vectors, in a local
directory with fsync. Between 2,000 and 6,000 live files, the median of each 100 commits is 12 to 40 ms, and the slowest
commit takes 200 ms. Loading the new version takes 4 to 12 ms, and an expiry 10 to 77 ms (medians).
