# Exactly-once Kafka sinks

## Problem

Streams wrote only to tables, so no alert could leave the cluster. A consumer of committed records must see each message once, also after an
outage that is longer than Kafka's transaction timeout.

## Options

These were compared by reasoning.

| Option | Result |
| --- | --- |
| Keep a transaction open until its checkpoint completes | The broker aborts it after its timeout, and the messages of a completed checkpoint are lost. Each checkpoint also depends on the sink's brokers |
| Commit first; keep the progress in a consumer group's offsets | Needs no topic, but Kafka expires those offsets, and an expired one looks like a sink that has published nothing |
| Commit first; keep the progress in the messages' headers | Compaction and tombstones remove it |
| **Commit first; keep the progress in a compacted topic** | One more topic, and the latency of one more read and transaction |

## Design

- The plan encodes keys and values, so a failing row reaches the error table before the commit. A message above the size limit does too; after the
  commit it could only stop the sink.
- The last stage appends Parquet files as a table sink does. The log entry lists them.
- An upsert sink appends weighted messages. The publisher runs a batch plan over one checkpoint's files: sum by key and value, pick the added
  value, sort by key. That needs no keyed stage and no state, spills if necessary, and gives each retry the same order.
- Any publisher first fences the others and then reads the progress. A stale one can fence the current one, but both publish only committed
  batches after the same record, so that costs a retry. No epoch is needed in Kafka.
- The progress record also names the batch's first file. A cluster that is restored from an older backup reuses checkpoint ids, and would otherwise
  skip its new batches as published.
- A failed publication restarts nothing. After 128 unpublished checkpoints the sink leaves the job's checkpoints like a paused one, so its
  backlog stays in its source and not in the masters' memory.

## Measurements

One run on a shared machine, with one broker and one partition. The publisher wrote about 0.65 million messages/s of 55 bytes for its first 2 million, and
1.3 million/s for the next. During a third backlog the broker was frozen for 75 s, beyond the transaction timeout of 60 s, and then both workers were
killed. About 240,000 records were aborted. A consumer of committed records read each of the 7,000,000 messages once, in order.

## Wrong guesses

- A key was to be checked only if the query retracts, and otherwise the last row was to win. The first run of `RandomGraphTest` compared a sink
  with a batch query, and showed different topics for the same seed: after a union or a scan of a view, no row is the last. Now only plain events may repeat a key.
- The check is an aggregation by key, which stores the result a second time. It is skipped if the key includes the final `GROUP BY`, but not yet for
  `DISTINCT ON` or for the keys of a view.

## Limits

One thread publishes a sink, outside the CPU scheduler. Shards would each need a transactional id, and fencing when their number changes.
