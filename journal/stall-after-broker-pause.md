# Streams that did not resume after a broker's pause

**Problem.** With seed 1, `BROKER_FAULTS` failed intermittently. A job restarted while broker 2 was paused. When that broker continued,
a new consumer took its metadata from it, and three outputs failed permanently with 55000. No statement returned a wrong result.

```
Truncation detected for partition events-0 at offset FetchPosition{offset=10100, offsetEpoch=Optional[2], currentLeader=LeaderAndEpoch{leader=Optional[broker-2 ...], epoch=1}}
```

**Cause.** A resumed broker answers as the leader until it reads the controller's newer metadata. Asked for the end of epoch 2, the leader of
epoch 1 replies with an undefined offset, which the consumer reports as a truncation. `seek` guards against older metadata only
if the consumer already has metadata, and a new consumer has none.

**A wrong guess.** `0627e478` reverted all changes since `08d80972`, among them the parsing of batches in place. The cause is in none of them, and `78967521` restored them.

| Option | Assessment, from the source of kafka-clients 4.4.0 |
| --- | --- |
| Set the consumer's last seen epoch before its first request | The first metadata reply resets it, because the topic id changes from null |
| Compare the leader's epoch after the exception | Needs private fields, and a metadata update can precede the exception |
| **Treat a truncation without a divergent offset as a stale reply** | Public API and no race: a leader knows the end of every epoch up to its own |

`StaleLeaderException` makes that decision for workers and masters. A reader waits 500 ms and continues with a new consumer. After 60 such replies
it fails with 58030, so the job restarts and shows the cause. A master repeats its request, and then fails the statement with 58030.

That alone was wrong for a Kafka cluster that is [restored with lower epochs](bugs/restored-kafka-looked-like-stale-leader.md), which gives the same reply.

## Confirming a leader

The first fix assumed that only a write can confirm a leader, and left the end offsets of queries unconfirmed.

| Option | Assessment |
| --- | --- |
| Write a record with `acks=all` | Exact, and used for a sink's progress topic. A source has no permission to write |
| Ask the controller through `describeMetadataQuorum` | Needs a permission on the cluster, and KRaft |
| Repeat the request with new clients | Each picks a random broker, so it only lowers the probability |
| **Ask the partition's replicas for their metadata** | Needs only the permission to describe the topic, but Kafka's internal `NetworkClient` |

A new leader comes from the in-sync replicas, and each replica that has one of its records knows its epoch. `LeaderClient` takes the latest epoch that any replica
reports, once a majority of the in-sync ones have replied and the others have had 300 ms more. It then asks that leader, with that epoch.
The result is wrong only if that majority is stale and the new leader, which acknowledges records without them, is unreachable.

**The cost.** With two in-sync replicas, a statement waits until Kafka has fenced a lost one. Without a controller quorum, it fails.

| Reply of a stale broker | Consequence | Change |
| --- | --- | --- |
| An offset or epoch, for a query, a startup mode, a new output or `SKIP MISSING OFFSETS` | Omitted or repeated events, or a false 55000 | `LeaderClient` |
| The partition count, for the same statements | Omitted partitions | `LeaderClient` includes those that any replica reports |
| An empty fetch | An idle partition, and so late events | [The watermark waits](idle-partitions.md) for `LeaderClient` |
| `OFFSET_OUT_OF_RANGE`, for a query's split | A false 55000 | The scan starts with the split's epoch, so the consumer validates it first |
| The end of a Kafka sink's progress topic | Older progress: repeated messages, or a permanent failure | The end is the offset of a tombstone that is written with `acks=all` |
| The id of a topic that was created again during the pause | A false 55000, or records of the former topic | The replicas must confirm another id, and a consumer with one is replaced |
| The end offset, for `system.source_offsets` | Too small a lag | None |
| A consumer group's offsets, from its former coordinator | An earlier start, if the group committed during the pause | None |

**Tests.** In `StreamOffsetsTest`, two `StubKafkaBroker`s report different leaders. `BROKER_FAULTS` resumes a real broker that cannot reach the controllers.
