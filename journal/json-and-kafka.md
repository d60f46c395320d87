# Reading JSON from Kafka

## Problem

Decoding dominates the cost of a streaming view. On one core, an earlier trial consumed 1,877,000 shipment events per second with no
parser, 771,000 with dsl-json, 630,000 with fastjson2, 483,000 with Jackson's streaming parser and 462,000 with simdjson-java, each
decoding 8 of the 14 fields. All 14 must also be validated, so that every view of a source rejects the same events.

## Decoder

The records of one producer have the same layout. For each member position, the decoder remembers the bytes between the previous
value and this one, such as `,"hub_id":`, and skips them with two word comparisons. Whitespace and field order are part of those
bytes, so any consistent layout is fast, and a different one costs only the members that differ. Numbers and plain ASCII strings are
parsed eight bytes at a time. Every other spelling, and every error, goes to one general converter.

On one core of a 32-core AMD EPYC with JDK 25, it decoded a 303-byte event, storing 8 of 14 columns, in 277 ns in one series (275 to
316 ns in 7 runs) and in 584 ns in another (377 to 656 ns). The load average was about 75 both times. That excludes the Kafka consumer.

`JsonDecoderTest` mutates records and requires the fast paths to agree with the general converter, and Jackson to accept every record
that the decoder accepts. A run of 5 million records (`-Dfuzz.rounds=10000`) found no difference.

## Conversions

- A `TIMESTAMP` with a zone offset is converted to UTC. PostgreSQL's cast drops the offset, which would put events from different
  zones into the wrong windows.
- A number is not a timestamp, because seconds and milliseconds cannot be told apart. `1.5` is not an integer, but `12.0` is.
- A field name matches in another letter case unless the exact name is present, because SQL folds column names to lower case.

## Reader

`KafkaConsumer` blocks, so each reader has a thread that copies record values into a bounded queue of reused chunks. Writing the fetch
protocol ourselves would avoid the consumer's objects per record, but would also mean reimplementing aborted transactions, leader
epochs and authentication. It was not tried.

With `auto.offset.reset=none` and the leader epoch in each position, the client itself reports deleted offsets and truncation. It does
not report a topic that was deleted and created again, so the reader compares the topic id itself. Once a second was not
enough: a new topic that grew past the old position within that second could be read before the error. The consumer fetches by topic
id and changes to a new id only with a metadata update, so the reader now also confirms the id after each such update, before it
publishes any record. That costs one round trip about every five minutes.

## Attempts to lower the cost per event

Eight times Flink's 82,000 events per CPU-second leaves 1,520 ns an event. A bare consumer takes 530 ns and the decoder about 280 ns, so
710 ns remain for three aggregations, the view files and the masters. A 20 s profile of two workers at 400,000 events/s, 45 s after
the start, on a machine that other work kept busy:

| Part | Share of the samples |
| --- | ---: |
| JIT compiler | 31% |
| Kafka consumer: LZ4 3.6, sockets 3, objects per record and two copies 14 | 21% |
| JSON decoder | 15% |
| Keyed state, snapshots and view files, every 2 s | 12% |
| Pre-aggregation | 7% |
| File I/O, network, garbage collection, other | 14% |

The masters used another 36% of the workers' CPU time, a third of it in the JIT compiler. So a run of one minute measures the warm-up
as much as the stream, and a comparison needs Flink's checkpoint interval of 5 s.

- **Decoding one member at a time across 64 records**, so that the processor overlaps independent records: slower, 758 to 846 ns
  against 429 to 500 ns (medians of three alternating runs on the busy machine). The strided reads defeat the hardware prefetcher. With a
  pass that first loads the block's cache lines it was 314 to 513 ns against 347 to 491 ns, which is no gain. The guess that latency
  limits the decoder was wrong; it is probably the instruction count, which this machine has no counter for. Not kept.
- **Polls of 1,024 records instead of 16,384**, so that a record is still cached when it is copied: the reader's samples fell from 1.41
  to 1.34 times the decoder's, in one run each. That is within the noise. Not kept.
- **Fetching through the client library's `NetworkClient`** and parsing record batches in place could remove at most the 14%. Not built:
  the classes are internal and several moved in Kafka 4.4, and we would own aborted transactions, truncation checks and reads from followers.

## A reader that stayed with an unreachable broker

In one run of `BROKER_FAULTS`, with all packets of a broker dropped, one reader took about 50 s to move to its partition's new leader and
another had not moved after 180 s. Each had that one partition. There was no thread dump, so the cause is from reading the client: without an
open connection it prefers, for any request, the broker that it is already connecting to, and its connection timeout doubles up to 30 s.
That can hold up both the consumer's metadata and the admin client, for which the id check above waits.

The connection timeout now stays at 3 s, a client without metadata for 8 s returns to the bootstrap servers, and an admin client is replaced
after a timeout. With seeds 2 to 5 the scenario then waited 10 to 22 s for that fault's recovery. The three changes were not measured separately.

## Batches in place, and one member at a time

Two of the options that were rejected above are now built. In a warm profile of the freight views, the reader's thread had 30% of the workers' samples, garbage collection 5% and the
decoder 21%. Of the 30%, only decompression (6%) and the socket (2%) are necessary.

`BatchCollector` replaces one private iterator of the consumer, and takes each batch after the client has checked its checksum and transaction. So the client still owns
everything that made an own fetcher risky. `RecordCursor` parses the batches, and its test compares it with the client in every codec and message format.

The table has the CPU-seconds of two workers and three masters for 5 million freight events: the range of five or six warm rounds. The versions ran one after another, at load averages
of 200 to 375, so only large differences count. [Nexmark](nexmark.md) has the alternating comparison.

| Version | CPU-seconds | Kafka; decoder, of the workers' samples |
| --- | --- | --- |
| Before, twice | 10.3 to 12.5; 8.1 to 12.1 | 30%; 21% |
| Batches in place, and member loops without a prefetch | 8.7 to 9.5 | 17%; 36% |
| With the prefetch, vectorized strings, and decompression on the decoder's thread | 7.1 to 7.9 | 23%; 17% |

The last of these three was not measured alone. It replaces a queue of eight cold chunks by one that stays in the cache, and puts decompression under the CPU scheduler.

`LayoutDecoder` takes 64 records of one layout. Each loop handles one member, so it has no type switch, and no check of the record's end: positions only grow, and are checked after the last member.
These are medians of 300 alternating repetitions in one JVM, in ns per event.

| Decoder | Freight, 8 of 14 columns | Bids, 3 of 7 |
| --- | ---: | ---: |
| One record at a time | 354 | 194 |
| Member loops, in another run whose baseline was 376 and 205 | 311 | 166 |
| And a pass that loads the block's cache lines | 213 | 124 |
| **And string scans with the Vector API** | **205** | **94** |
| And names compared as 16-byte vectors. Not kept | 197 | 91 |
| Blocks of 32 records. Not kept | 201 | 94 |

On input outside the cache, the loops without the prefetch took 549 and 357 ns, which repeats the earlier failure. A member still takes about 14 ns on a busy vCPU, or 9 ns in the best repetition.
Fusing the name's loop with the value's should save a third of the instructions, or 5% of the views' time. It was not tried.

With uncompressed events, the client's work per fetch was then a third of q2's worker time, because each partition returned at most 1 MB. Heaps of 2 GB or more now fetch 4 MB. That was not measured alone.
