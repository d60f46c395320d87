# Overload

## Problem

Admission was one FIFO queue per class and a fixed third of the limits per master. One user could fill the queue and have
everyone else refused. JDBC clients all choose the first master, so they got 40 of 120 permits. A client that stopped
reading kept its permit. Stream lag had no effect on other work.

## Decisions

**Counts on the existing probes instead of leases from the leader.** Masters already probe each other every 250 ms. A
lease would bound the total exactly, but an idle master's first query would wait for another master's job to end. We allow
a temporary excess instead; task slots and the memory pool protect the workers, not these limits.

**A full queue removes a job of its largest user.** A fixed bound per user would refuse jobs while the queue has room.

**Lag from offsets, not timestamps.** `system.source_offsets.lag_seconds` uses record timestamps, which are old when history
is replayed. Sampling end offsets costs each master three Kafka requests per source every 2 s, and needs no message between
masters, because committed offsets are in the log. Only a growing backlog starts a throttle, so a new view that catches
up does not. The thresholds are chosen around the 30 s freshness promise and are not tuned.

**The throttle limits a job's tasks across the cluster.** A limit per worker cannot go below one task, which is no limit on
one-core workers.

**A large group is sorted in steps.** `percentile_cont` sorted its group in one call, which held a CPU thread and delayed
cancellation. Moving the sort to another thread would bypass the CPU scheduler. The sorter now partitions ranges of more
than 524,288 rows, one per step. A step can still be a linear pass over the group.

**A query may fill half of the free disk space.** A task writes its whole output before the client reads it, so
`SELECT *` of a cross join filled the exchange store, and other queries then failed.

## Cancellation

From psql's cancel request to its exit, three runs each on 4 workers of 2 cores at load average 169: 13 to 21 ms for a
percentile of 24 million rows, cancelled once its input was read, and 8 to 29 ms for a cross join. The workers' CPU
counters, which arrive every 500 ms, rose by at most 0.41 s in total over the next 2 s.

## Not measured

The tests check order, refusal, release and answers. The effect of the throttle on a stream's recovery time, and a run at
five times the sustainable query rate, have not been measured.
