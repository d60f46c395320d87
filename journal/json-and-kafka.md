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

On one core of a 32-core AMD EPYC with JDK 25, it decoded a 303-byte event, storing 8 of 14 columns, in 277 ns in one sitting (275 to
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
