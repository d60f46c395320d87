# Kafka and S3 as they are operated

## Problem

A model's review of our assumptions against the sources and manuals of Kafka, S3 and MinIO found behaviour that the local brokers and Garage never
show. Nothing here ran against a cloud service: S3 is Garage behind a proxy, or a mock. Each figure is from one run on a shared machine.
"Before" is from that review, except for tiered storage and the unreachable leader, which ran again.

## Kafka

| Case | Before | After |
| --- | --- | --- |
| A quota of 1 MiB/s, of which another source uses 600 KB/s. The broker discards each fetch of 8 MB | 0 of 12,000 events after 90 s | All after 19 s |
| Kafka 3.7.2 with tiered reads of 150 ms, which our `fetch.max.wait.ms` of 100 cancels | 0 of 4,000 events after 60 s | All |
| One of 3 workers cannot reach one of 3 brokers for 70 s | Its partitions stop until the repair | They lag by 21.5 s |
| `SELECT` on 2,100 partitions after a broker's restart, with round trips of 20 ms | 48 s, one validation at a time | 1.6 s |

**Fetch settings.** Fixed settings that survive both of the first cases are fetches of 1 MB, and a long wait that the first byte ends. Every cluster would
pay for them with small fetches. An option would need a user who can diagnose a stream that is `running` without an error. So `FetchTuner` changes
the settings when it sees throttling, or a partition with a lag and no records, and tries the defaults again after 5 minutes. It counts only time
inside polls, because a backpressured reader also has partitions that stand still.

**Leaders.** Probing only the leaders of a reader's own partitions would be cheaper. But when a broker fails for everyone, the readers without
a partition on it would report success, and the job would leave all other workers. Every reader therefore probes every leader, once per second.
The first test of this passed with a lag of 2.4 s and showed nothing: probably all partitions of the chosen worker were on the broker that it still reached.

## S3

| Case | Change | Result |
| --- | --- | --- |
| Listings take 12 s in a versioned bucket | A checkpoint waits 1 s, and leaves the result to a later one. An old listing names only garbage that is older still | The view lags by 2 s; it stopped for 130 of every 150 s |
| The same listing exceeds the socket timeout | Its third attempt gets 3 minutes if the store answers other requests. A long first timeout would hold the warehouse lease on a silent server | Unit test only |
| Deletions are denied | One retry per round for all entries, and two more per success. A backoff per entry would still grow with the garbage | 2.7 requests/s and 50 bytes/s of log, constant; they were 34 and 15 KB, rising |
| A policy denies presigned URLs | Range reads reuse a header signature for a minute. `Range` need not be signed | Unit test, and reads from Garage |
| Latency varies by a mean of 60 ms without load | The window follows the minimum of 8 delays, but discounts at most 150 ms, so that one congested Garage node among several still counts | In simulation the batch window exceeds 128 MB; it ended at 21 before. Not timed on a congested store |
| 100,000 adopted files in small directories | A directory with fewer than 16 scanned files is listed through its parent, up to 10 objects per file | In a unit test, 100 listings replace 2,400 lookups |

## Space

- A restarting master that cannot replace its claim writes an empty generation file, which refuses older logs as a renewal does. On a full tmpfs it
  answered a query, and `DROP TABLE` freed space. A rebooted, restored or copied master still waits, because its claim must change.
- A task that found the disk full failed five times within a moment. Now only the job that holds the most on that worker does. The others retry with
  backoff for 30 minutes. "Wait while the others together hold more" would deadlock three equal jobs. At first queries without rows waited too, but they then
  kept space that their restart frees for the larger job.
- A metadata snapshot is decoded from a stream, because an array ends at 2 GiB. No snapshot of that size was loaded.

## Versions and MinIO

At first the manual only named lifecycle rules, because deleting versions can defeat an operator's reason for versioning. But an erasure then erased nothing by default.
A deletion that creates a delete marker now also removes that key's versions, at three further requests. An operator who wants them denies the permission, and a refusal
is [logged and retried](bugs/refused-versions-kept-erased-rows.md). The leader removes its claim's old versions after every sixth write.

MinIO lists uploads by their exact key, or all of them without a prefix (minio issue 20989), so the leader filters that listing.

In one run against MinIO 2025-01-20, a versioned bucket kept only its current objects, also of a key with 1,100 versions. A bucket with Object Lock kept its versions without an error,
and only the directory's uploads were aborted. Amazon S3 was not run.

## Not changed

- A silent Garage node costs 3 s per request inside the other Garage nodes, so [no choice of endpoint avoids it](bugs/requests-returned-to-silent-s3-server.md).
