# Upsert sources, Debezium and schema registries

## Problem

A source was a topic of JSON events. The latest row of a Debezium key needed `max(ROW(lsn, op, ...))`, every tombstone became an error row,
and Avro could not be read.

## Which change is the last

The converter expands a source with a primary key into windows over a scan with four hidden columns. Queries and views run the same plan, and
no operator is new.

| Order | Problem |
| --- | --- |
| Offset | Wrong after a topic gains partitions, because a key moves to lower offsets |
| Record timestamp | Wrong within a partition if producers' clocks differ. Compaction keeps the highest offset |
| Arrival | Not a function of the offsets, so a query and a view could differ |
| **Offset within a partition, then timestamp between partitions** | Two windows, and a deleted key stays in the state |

Debezium's changes are upserts, because it repeats events after a restart and usually omits the old row. The old row is used only for its key:
when the record's key lacks it, or an update changes it. A record whose key and value disagree is an error, because its tombstone would delete nothing.

## One decoder

Avro, Protobuf and Connect's wrapper are decoded to Java values, written as JSON for the declared types, and read by the JSON decoder. A decoder
per format would be faster, but each would repeat the conversions, name matching and validation.

The table has the tasks' CPU-seconds (`system.jobs`) for a count and a sum by 100 groups, over 1 million records of 4 fields and 200,000 uniform keys.
The cluster had 3 workers of one core on a shared machine, and checkpoints of 1 s. The variants alternated.

| Source | Runs |
| --- | --- |
| JSON | 0.19, 0.30, 0.21, 0.16 |
| JSON with a metadata column | 0.67, 0.42, 0.40, 0.35 |
| Avro | 3.4, 1.5, 1.6, 1.5 |
| JSON upserts | 8.9, 6.4, 7.0, 6.5 |
| Debezium JSON without a wrapper | 15.1, 10.7, 9.0, 7.5 |

| Plan of the upserts, in a later run | Runs |
| --- | --- |
| A stage for each window, written as nested `DISTINCT ON` | 7.4, 9.3, 8.2 |
| **Both windows in one stage**, which also stores each row once | 5.6, 6.9, 4.5 |
| One window by offset, which is wrong for moved keys | 3.5, 2.7, 2.8 |

So upserts cost 30 times as much as events, and the transcoding is the smaller part. An operator that compares a change with the stored row, instead of
running the windows before and after, is the next step.

`KeyedUpsert` is that operator, on the same plan and stored rows. `PlainChanges` passes a Debezium row without a wrapper to the JSON decoder unchanged, unless a value needs a conversion.
The table has the tasks' microseconds per record, for 2 million keyed records of 400,000 keys on one worker, with checkpoints of 0.3 s. It lists two warm rounds of each of two alternating clusters on a busy machine.

| Source | Before | After |
| --- | --- | --- |
| JSON upserts | 4.6, 3.3; 3.4, 3.7 | 3.4, 2.6; 1.9, 1.6 |
| Debezium JSON without a wrapper | 7.3, 7.1; 6.2, 6.5 | 4.3, 4.6; 2.8, 2.7 |

"After" also has the new Kafka input and a reused JSON generator, whose creation had 8% of the samples. These changes were not measured apart. Avro, Protobuf and wrapped JSON still pass through maps.

## The registry

- The fetching thread loads schemas, because it may block. A failure restarts the job. Retrying in that thread would hide the cause from `system.jobs`.
- An unknown schema id must not stall the job, or one damaged record would. But a lagging replica and a registry that has lost its data give the same
  answer. So a record is invalid only after error 40403 from a registry that has subjects, once the record is 5 s old. The URL of another working registry still sends records to the error table.
- The cache is per reader. One per worker would outlast restarts during an outage, but also a registry that is created again with other ids.
- The first plan was `?format=serialized`, which needs no `.proto` parser. Apicurio and Redpanda added it only in 2025, so Wire parses the text.
- Avro is read with the library's binary decoder and explicit bounds on lengths, counts and depth.

## Checks

PostgreSQL 15 and Debezium 3.7.1 produced 1,851 records for a table of 20 columns: a snapshot, inserts, updates, deletes and key changes.
The source and its view equalled the 858 rows of the table as JSON with the wrapper, and as Avro through Apicurio Registry 2.3.1. So did 14 columns without the
wrapper, which leaves decimals, times of day and intervals ambiguous. One Protobuf message was read through that registry. These checks are not automated; the tests use a mock.
Confluent's registry and serializers, and HTTPS, were not tested.
