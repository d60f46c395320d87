# Error tables, privileges and the history of streams

## Problem

Operating streams as a new user would showed silent faults. A role with `SELECT` on one restricted view read 1,709 whole events
from the error table of its own materialized view. Dropping and creating a sink turned 103,792 rows into 207,734. A swap after
Kafka's retention had passed reduced a count from 1,000 to 100. A partition that was added during a pause lost 60 of 100 events.

These are choices of semantics, so the rejected options were not built or timed.

## Error tables

| Option | Drawback |
| --- | --- |
| Omit the payload when the owner cannot read the source | Stored rows stay exposed, grantees are not covered, and nobody can recover the event |
| Mask `payload` and `reason` per reader | The REST catalog hands out files, which cannot be masked; offsets still count hidden events |
| Require `SELECT` on the source and the joined tables at each read (chosen) | An owner who reads through a restricted view needs a plain view to see the errors |

The job's last error was a second leak: all outputs of a source show it, and a failed join build can quote a row.

## Privileges of running outputs

`REVOKE` could stop outputs itself, but so would every change of membership, superuser status and table. The checkpoint's commit
checks instead. It reads a linearizable snapshot anyway, and does so after its last event, so no event that follows a revocation
is committed. An output stores the relations that its planning resolved, each with the role that needed the privilege.

## History

Refusing any sink into a non-empty table would refuse the usual first sink after a load of history. Resuming by default would
surprise a user who deleted bad rows in order to read them again. A dropped sink therefore leaves its offsets in the log, and an
overlapping sink must choose. Whether two filters are disjoint is not decided: sinks with different filters are accepted.

A partition without a position meant "from the log start" both for a new output and for an added partition. New outputs now get
explicit offsets, so a missing position can mean offset 0. If Kafka does not answer at creation, the coordinator resolves them.

## Joined tables

One run each, on a shared machine with two workers of 1 GB. The earlier figures come from another machine.

| Case | Longest delay of a view without a join, before | After |
| --- | --- | --- |
| A second view joins 8 million rows that do not fit | Over 40 s, in five restarts | 2.0 s, the checkpoint interval. The second view failed after 0.9 s |
| A second view joins a slow input, and a table that is overwritten every 2 s | 58 s, in restarts for deleted files | 2 s |

A build now fails as soon as it needs 75% of the pool, without waiting for memory or retrying. That made two other options
unnecessary: a refusal from statistics, which have no string lengths, and a load in the background. For the second case, the
coordinator pins the snapshots that workers load, and a worker rebuilds only the joins whose tables changed. The two changes
were not timed separately.

## Binary payloads

A sixth column would need a migration of every error table, and would change `SELECT *`. The hex format of `BYTEA` in the
existing column needs neither.
