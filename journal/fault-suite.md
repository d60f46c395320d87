# The black-box fault suite

## Problem

The simulations and the existing process tests were written with knowledge of the code. The guarantees also need a check
that uses only what clients see. The workload, the checker and the scenarios were written from the documentation; the
source was first read to seed defects.

## Decisions

**A recoverable prefix.** An event's content is a function of its partition and offset, and every output keeps counts per
partition. Any observed state therefore names the prefix that it claims, and the checker recomputes it. Reads of
`system.source_offsets` join the same real-time order, which bounds an output by the completed checkpoint on both sides.

**Namespaces instead of a TCP proxy.** A worker advertises the address that it binds, so a proxy cannot sit between two
workers. Each node has a network namespace instead, and a wrong permanent ARP entry silently drops one direction of one
link. The enclosing PID and mount namespaces remove all processes and disks when the scenario's JVM ends. The cost is a
second launcher for Kafka and Garage in the test, because the local cluster binds to loopback.

**Stalls instead of hooks.** To hit a step without a hook in the product, the test pauses the nodes that the step waits
for. This makes the step likely, not certain.

## What failed

- With `-XX:TieredStopAtLevel=1` on workers, meant to save compilation time, the baseline queries took 6.3 s instead of
  0.6 s (the first figure with five clusters running, the second with one). Workers keep the optimizing compiler.
- A broker that was cut from the other nodes but not from the test blocked the test's own producer for over 100 s, while
  the streams had read every acknowledged event. The partition now includes the producer.
- The clients are closed loops, so a scenario's duration follows the machine's load. On 32 shared cores, three
  scenarios took 106 to 143 s each at a load average near 70, and 430 to 460 s near 150.

## Violations found

| Observation | Cause | Fix |
| --- | --- | --- |
| Without any fault, a transaction of two inserts did not commit for 88 s, until the other writers stopped | It always lost the compare-and-swap to commits that took less time to prepare | A queue of commits per table |
| A pause of one of three Garage nodes failed queries and job runs with 58030 | Requests to the healthy nodes timed out too, with Garage's default RPC timeouts | Shorter timeouts in Garage's configuration. The same pause then failed nothing, but was slow for 70 s |
| After the leader's kill, a surviving master refused a login with 57P03 | Readiness required a known leader | A login waits for the election. Seen once, in a run with an unrelated seeded defect |

No run of unmodified code returned a wrong result or lost data.

## Seeded defects

Each defect was an uncommitted patch, run against one scenario or the named faults of one. Each outcome is a single run.

| Defect | Patch | At first | Change to the suite | Finally |
| --- | --- | --- | --- | --- |
| Acknowledging before the replica is durable | A snapshot completes after the local write, and its upload starts 2 s later | Detected at the first worker kill: the streams never recover | | |
| | A log commit reports success after 400 ms without a quorum | Missed by the leader's isolation, although `WAIT FOR JOB` raised 42704 for an acknowledged job | That error is a violation even on a lost master | Detected by the same fault: an acknowledged insert is missing. One kill of the leader missed it. It depends on a commit being in flight |
| Committing twice | The log does not deduplicate command ids | Missed by `MASTER_CRASHES` | 300 resets of the leader's connections; an unexplained 42710 is a violation | Detected: writes that failed with 40001 are visible, and jobs conflict with themselves |
| | Offsets are a second log entry after the checkpoint's output | Missed by two kills of the leader | The same resets | Detected: output is ahead of the committed offsets |
| Mixing attempts | Indeterminate stages are neither replicated first nor rolled back | Missed by four worker kills | Two workers are killed during uploads. That missed it too, because the writes' small shuffle output travelled inline to the master. The rows are now padded | Detected: a write has 19,995 of 20,000 rows |
| | Only the rollback is removed | Not run | The same | Detected: a write has 19,990 rows |
| No fencing | A job's run ignores its lease and its write intent | Detected by the pauses of the masters: a job's rows appear twice | | |
| | A checkpoint's commit ignores its lease and its id | Missed by the pauses of the masters | A master is paused while its table metadata cannot reach the blob store. That missed it too. A third source now has only a sink | Detected: the sink's table names deleted files, and its reads fail with 58P01 for good (211 violations) |
| No checksum | A block's CRC is not verified | Missed by both corruption faults | Corruption during a shuffle of 200 MB | Detected: 5 wrong query results, a write with wrong ids, and two views that never recover |

A stale checkpoint needs a master that is paused between its last acknowledgement and its commit. A stall of the whole blob
store holds checkpoints before their acknowledgements, so only the master's link to it is cut. Both stale commits of that run
then started, but failed on a view's data file that the new owner had already replaced: a job with a view has a second defence.
Segments of the small workload are read from memory. The large shuffle evicts them, so the other queries read corrupt files too.
No defect was seeded in the guard of a master's disk.

## Catalog changes, isolation and time limits

**New objects after a failure.** A `GRANT` with an unknown outcome may take effect at any later time, so it would excuse every
later stale read of that privilege. The catalog client therefore continues with a new table, group and user.

**Overload is measured without the product.** A limit that is suspended while statements are slow would excuse any stall. The
producer's rate depends only on Kafka and the processors. Its nominal rate is 300 sends in 30 s, and the limits apply from 75.
In two runs at load averages near 55 and 60 on 32 cores, the worst 30 s had 233 and 217. Fault intervals cover almost all of a
scenario, so `WORKER_CRASHES` ends with 40 s without a fault.

**An append loses to a replacement.** The first run reported 9 inserts that failed with 40001 beside `CREATE OR REPLACE TABLE`,
because the documentation said that an append is applied on top of any write. A replacement is another table, possibly with
other columns, and no row was lost. The documentation now says so, and the checker permits this error only beside a
replacement that succeeded or has an unknown outcome.

**Load.** With 0.8 s between the statements of each new writer, `WORKER_CRASHES` took 302 s at a load average near 60. They now wait 2 s.

## Later changes and margins

- A closed connection was excused by any fault during the connection's lifetime, so an early fault could hide a later failure. The
  interval now starts at the connection's last successful statement.
- For a time, one write in four was not padded, to cover shuffle output that travels inline. That took a quarter of the writes
  from the detection of mixed attempts. All are padded again, and an additional client sends the unpadded ones.
- `ClusterCommandsTest` once saw a right answer but no retried task after its worker kill. The query had become faster, and had probably
  ended during the master's first status poll. It now has five times the rows, and the poll runs once beforehand.
- `BLOB_STORE_FAULTS` has the least margin. Garage takes about 70 s to exclude a silent node, the slowest statement took 72 s, and the
  clients wait 90 s. At a load average of 300 on 32 cores, where statements took 30 s without any fault, one exceeded that.
  A later run of the whole suite had 84 s. Our guess was that a surviving Garage node asks the silent one first and waits 3 s for each read.
  The S3 client now counts a server that took over 2 s as eight requests busier. With seeds 1 to 4, on a less loaded machine, no statement then
  took over 12 s, and the scenario waited 4 to 8 s for each of the two silent faults instead of 80 to 102 s.
  In the whole suite, however, the slowest statement still took 78 s and those waits 86 and 95 s. So the lower load explains much or all of
  that difference, the change has no gain shown by itself, and the margin is unchanged. Tracing the S3 requests of one slow write is the next step.

## An unexplained failure

`MASTER_CRASHES` failed once, on 86220214, at a load average near 300 on 32 cores. A restarted worker sent heartbeats for 2 s,
stopped, and never rejoined, so the wait for a full cluster timed out. Its process stayed alive. **The cause was not found.**
A static search found no cycle of locks or of class initializers, and 42 restarts with diagnostics did not reproduce it.
The suite now takes thread dumps when that wait times out.

## Statements near the clients' timeout

`FaultScenarioTest` failed once in a whole run of `08d80972`, and the truncated output did not name the scenario. `scripts/test.sh` now ends with each failed test and violation.
**That failure did not repeat, so its cause is inferred** from the margins of a later run that passed:

- In all six scenarios, the self-join took 56 to 71 s without a fault, against a baseline of 4 s and a client timeout of 90 s. Later executions overtook it. Admission
  permits that: a master reuses freed memory before its peers hear of it. A waiting query now ignores the jobs that arrived over 2 s after it.
- The scenarios ran beside the other fault tests at a load average of 220, and took 765 s. Linux gives each session an equal CPU share. Every node of a local cluster has its own session,
  while the 50 processes of the scenarios shared one. They now run alone, with unchanged limits, workload and seed.

## Stream joins and Kafka sinks in the workload

Their first addition failed in the five scenarios with one broker. Kafka's default of three replicas for `__transaction_state` kept the sink from publishing.
`IsolatedCluster` now sets `transaction.state.log.replication.factor` and `transaction.state.log.min.isr`.

## The clients of the workload

Each statement goes to a random master, and has a distributed plan.

| Clients | Work |
| --- | --- |
| Queries | Sums of doubles, a shuffled join, a sorted window query, and a shuffle on `random()`, which exposes mixed task attempts |
| Writers | `INSERT`, `INSERT OVERWRITE`, transactions, `UPDATE`, `MERGE`, `DELETE`, `REPLACE WHERE`, `CREATE OR REPLACE TABLE`, `COPY` and `add_files`, also beside a sink. A write that conflicts with another may fail with 40001 |
| Catalog | Grants, revocations, passwords, roles and table definitions |
| Jobs | `CREATE JOB` with retries, and a job that is due every minute |
| Producer | Up to 1,000 events/s in 4 partitions, with a hot key, late events and invalid JSON |
| Readers | The tables, a windowed view, a view that joins a table, a stream join over another view, and three sinks. One uses `REPEATABLE READ` |

To aim a fault at an alignment, upload or commit, the test first pauses the nodes that this step needs. A lost master receives reads and
logins just before its repair, when its state is stale.

With both changes and a larger workload, the scenarios took 483 s. In their first 360 s, the slowest statement took 20 to 31 s in five of them, and 60 s in `WORKER_PARTITIONS`.
The changes were not measured apart.
