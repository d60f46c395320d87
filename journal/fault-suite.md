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

Each defect was an uncommitted patch, run once with seed 1, against one scenario or the named part of it.

| Defect | Patch | Faults | Outcome |
| --- | --- | --- | --- |
| Acknowledging before the replica is durable | A snapshot completes after the local write; its upload starts 2 s later | `WORKER_CRASHES` | **Detected** at the first kill: the streams never recover |
| The same, in the log | A commit reports success after 400 ms without a quorum | Isolation of the leader | **Missed**: the entry committed after the partition. The history had `WAIT FOR JOB` failing with 42704 after the acknowledgement, which counted as a permitted error of the lost master. The checker now rejects that |
| No fencing, and so committing twice | A run ignores its lease and its write intent | Pause of each master | **Detected**: 63 violations, among them a job's rows twice |
| Committing twice | The log does not deduplicate command ids | `MASTER_CRASHES` | **Missed**. It needs a retransmission of an entry that has committed. The checker now also rejects a 42710 that no earlier attempt explains |
| Committing twice | Offsets are a second log entry after the checkpoint's output | Two kills of the leader | **Missed**: no kill fell between the entries |
| Mixing attempts | Indeterminate stages are neither replicated first nor rolled back | Four worker kills | **Missed**, also after a fault was added that kills two workers during uploads: the writes' shuffle output was small enough to travel inline to the master, so it was never lost. With padded rows, that fault **detected** it: a write had 19,995 of 20,000 rows |
| Mixing attempts | Only the rollback is removed | Two kills during uploads, with padded rows | **Detected**: a write had 19,990 rows |

The two added checker rules have unit tests, but their defects were not run again. The suite has no fault that reliably
falls between two consecutive log entries, or between an entry's commit and its reply; a fault that delays replies would
close that gap. No defect was seeded for segment checksums, the fencing of streams or the guard of a master's disk.
Segments are mostly read from memory in this small workload, so the corruption fault may seldom reach a reader.
