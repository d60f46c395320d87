# Changing the masters, and restarting while one is down

## Problem

The masters were fixed for a cluster's life. With one down, a clean restart of a second stopped the cluster until an operator passed
`trust_local_log`: the [guard](metadata-log.md) needs both peers, because a master cannot tell whether its own disk was rolled back.

## Membership

| Option | Verdict |
| --- | --- |
| The statement calls Ratis's `setConfiguration` | A crash leaves no record of the intent, and the workers need a second source for the set |
| The statement logs the set, and the leader reconciles Raft with it | Chosen. Any later leader finishes the change, and the statement is idempotent |

Three rules had assumed a fixed set:

- A read counted a quorum of the reader's configuration, which can be several changes old. The leader's reply now names its voters, and both groups of a joint configuration count.
- The guard takes the configuration of the most up-to-date log among the replies. If the replies intersect all its quorums, no later one was committed.
- With five masters, three replies could include a second lost disk. A reply counts only if that replica covers its own bound, or if all have answered.

A dropped name is never reused, so an old disk cannot return under it. With five masters, the replies must also [include the leader](bugs/rejoined-master-forgot-pending-acknowledgement.md).

## Evidence that a disk is complete

| Evidence | Why it fails or holds |
| --- | --- |
| A clean-shutdown file on the disk | It is rolled back with the disk |
| Boot id and inode | A volume snapshot keeps both |
| The survivor's log | The two others can have elected a leader and committed while it was cut off |
| The warehouse claim's generation | The first guess. It covers acknowledged statements, but not checkpoints, whose output is visible without a renewal |
| Each term in the warehouse before a vote | Sound, but every election would depend on the blob store |
| A restriction in the warehouse | Chosen |

A master whose peer has been silent for 4 s stops exchanging Raft calls with it, and then records its position and its remaining partners. Each later quorum of this master
contains a partner, so their logs and that position bound what it can have forgotten. A clean stop is the same record without partners. No clock is involved.

The costs: a master revokes the record before it talks to the returning peer, and before it votes after any start, so both now need the warehouse.
Two masters that crash within 4 s of each other still wait for each other. `RaftMetadataLogTest` starts an old disk with the wrong partner, and then with the right one.

## Under load

`bench mixed` ran at scale 0.1 with 5,000 events and 2 queries per second, on three two-core workers of a shared machine (load average above 70). Meanwhile one master was replaced, the other nodes
were restarted with a wider version range, and the upgrade was finalized. Three more clients ran transactions of over a second.

| | First run | Second run |
| --- | --- | --- |
| Adding and dropping a master | 20.6 s | 12.5 s |
| Interrupted transactions | 0 of 182 | 0 of 169 |
| Longest time until an event was visible | No report | 5.9 s |

The second report failed three checks. 44 of 1,564 statements and three view digests got 57P01: the benchmark did not reconnect after a drain had closed an idle session, and could not tell that from an interruption.
The error now says so, and the benchmark reconnects. The batch job's overlap check failed too. All 296 compared answers and 407 batch outputs were right.

## Independent runs

`bench mixed --fault none` ran at scale 0.2 on three two-core workers, at load averages of 40 to 390. Beside it ran stream joins, two Kafka sinks, a scheduled job and two psycopg clients with transactions.
A master was replaced, every node was restarted with a wider version range, the upgrade was finalized, and backups were written. Both releases were one build.

| | Garage | Local | Garage, 74 outputs in packs |
| --- | --- | --- | --- |
| Procedures within the benchmark | Only a backup | All | All |
| The benchmark's checks | Hold | Hold | Hold |
| Its successful statements | 645 of 645 | 3,511 of 3,511 | 670 of 670 |
| Longest time until an event was visible | 8.0 s | 5.2 s | 11.5 s |
| psycopg's `BEGIN` lost its connection without 57P01 | 3 times | 3 times | Never, after the fix |

A drain sent 57P01 directly after a transaction's last reply. libpq treats an error in that position as a notice, so the client could not tell that a resend was safe.
The error is now the reply to the next message, or is sent after an idle second.

## Two builds

The runs above set the version range by a system property. This one replaced the jars of `78967521` by those of a second clone, whose only
change raises the maximum of `VersionRange.SUPPORTED` to 5. It therefore tests the negotiation and the procedure, but no changed message or format.

A cluster of three masters, three two-core workers, one broker and local files ran, at a load average of about 20:

```sh
bin/crossdock bench mixed --preset demo --cluster-directory DIRECTORY --fault none --scale 0.2 --event-rate 5000 --query-rate 2 \
  --history-sink true --live-query-fraction 0.1 --seed 4417 --warmup-seconds 10 --measured-seconds 180
```

Within the measurement, the cluster's `lib/cli` became a link to the second build, and each node got SIGTERM and `cluster start-node`. Its open jar in
`/proc` and `system.node_versions` confirmed each step. The finalization was refused while one worker remained, and succeeded after it. A backup and the replacement of a master followed.

| One run | Result |
| --- | --- |
| Upgrade of six nodes; backup of 150 MB; replacement | 46 s; 1 s; 8 s |
| Successful statements, without `--resubmissions` | 2,899 of 2,899 |
| Compared and right | 389 answers, 824 batch outputs, the views of 950,000 events |
| Longest time until an event was visible | 5.3 s |
| Analysts' p95; maximum | 0.16 s; 1.6 s |

That backup was not restored.

## A crash during a change

`MasterChangesTest` stops masters cleanly, in one JVM. `MasterReplacementTest` now sends SIGKILL to the leader after an addition is logged and before the new master votes.
The leader applies a logged set within 0.5 s, so the test has to suspend the change.

| Option | Verdict |
| --- | --- |
| Kill as soon as `system.nodes` lists the master | Not built: on a busy machine the change ends first, and the test passes without testing |
| SIGSTOP for the new master | Not built: the statement refuses a master that does not answer, and a later signal has the same race |
| Make the revocation of the new master's witness fail | Chosen. It answers probes but rejects Raft calls, and the product needs no test hook. About 26 s |

A drop has no such step, so only `MasterChangesTest` interrupts it, in the joint configuration.
