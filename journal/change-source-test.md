# An independent test of change sources, table views and packs

## Method

The tests were written from the documents, and ran on 3 masters, 3 workers of 768 MB or 1 GB and one broker, on a shared machine. The faults were
SIGKILL, SIGTERM and SIGSTOP of a random worker or master. The scripts are not part of the suite.

| Workload | Oracle | Result |
| --- | --- | --- |
| 28 views and 5 Kafka sinks over upserts, Debezium and events; 308,250 records; faults, pauses and rescales | DuckDB at the committed offsets | Equal rows, but 517 false error rows |
| Up to 18 views over tables under random writes and DDL; 3 runs, one with faults | The batch query after each round | Equal |
| Over 100 outputs with packs: faults, drops, erasure, a kill of all masters and workers, reads after 90 s | The batch query; PyIceberg's row counts; a search of the files | Equal; a deleted key remained |
| A key of 792,000 rows; keys of 100 KB in a topic that gains partitions; faults | The batch query | Equal. `max_by`, and `min` beside `max`, failed at the documented limit |

No find needed a fault.

## Debezium changes that cannot be applied

An error row is no remedy for a well-formed change, because `SELECT` and the view return a stale row without an error. Such a change now stops its readers.

| Change | Why it is not applied |
| --- | --- |
| Truncation | Its record is in one partition, so offsets do not order it among the others |
| TOAST placeholder | The value needs a window function per column, and is lost once Kafka compacts the topic |
| `"1234"` without a schema | It is also the Base64 of the unscaled value -2,658,824. Refusing all strings would fail earlier, but also for `"12.50"`, which has one meaning |

`"12e3"` had been read as 12000. Debezium's source showed further placeholders, for `hstore` and for arrays of UUIDs, floats and decimals, which were not recognized.
The two options come from the current source and not from the stored plan, so that `ALTER SOURCE` and `RESUME JOB` repair an output.

## Erasing deleted keys

| Option | Problem |
| --- | --- |
| Store no deletion | An older change in another partition would restore the row |
| Store a digest of the key | An id or address can be guessed, and the row of an earlier partition remains |
| **Remove deletions in the erasure's full merge, if all partitions are read beyond their timestamp** | A later record with an older timestamp, in another partition, then counts in the view but not in `SELECT` |

## False error rows

An upsert sink over a join reported duplicates of a unique key. A keyed task that flushes before the barrier can have a key's new row without the retraction of the old one.
Without such flushes, a step would have to fit in memory. Instead, errors wait for the barrier, in up to 16 MB per task, and a retraction cancels them.

## Other finds

- After `CREATE OR REPLACE FUNCTION`, a view differed from its query. Functions now follow the rule for plain views.
- A view that was renamed to the name of its table read itself, and changed at each checkpoint. It now fails.
- A text key in braces was parsed as JSON, so its tombstone deleted nothing.

## A second test, on Garage

It was also model-run from the documents, with 3 masters and 3 workers of 512 MB, 3 brokers and 3 Garage nodes. The schema registry was a mock.

| Workload | Oracle | Result |
| --- | --- | --- |
| Up to 18 views and 6 sinks over events, upserts, Debezium in Avro, views and a changing table; 570,600 events; rescales, pauses and erasure; kills and freezes of workers and masters, and freezes of brokers | The batch query and the producer's records, after each of 4 rounds in two runs | Equal |
| 63 views over NULL, NaN, and keys with several forms, such as `1.0` and `1.00` | The batch query's text | Equal |
| Paused chains, `retention` below a view, rollbacks, a recreated sink topic, five codecs with aborted transactions, compaction, 60,000 random JSON events | The batch query or the sent records | Equal |
| 33 commits of PyIceberg beside inserts, a sink and views, with two master kills | The acknowledged writes | Equal |
| Backdated records of new keys after an erasure | The batch query | [Rejected](bugs/erased-key-returned-from-another-partition.md) |
