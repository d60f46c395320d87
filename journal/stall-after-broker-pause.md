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

**The cost.** A Kafka cluster that is restored with its topic ids and lower epochs looks like a stale leader. Its streams now retry instead of failing with 55000.
If both its epoch and its log reach the stored position between two attempts, the loss is not detected.

## Other replies of a stale leader

| Reply | Consequence | Change |
| --- | --- | --- |
| The end offset, for `SKIP MISSING OFFSETS` | The output was rewound, and repeated events | The end offset limits only positions without an epoch |
| The end offset, for `group_offsets` | A false 55000 | The same |
| The epoch, for `latest` or `group_offsets` | An offset of the current leader was stored with the older epoch, which later proves a false truncation | The epoch is at least that of the offset's own reply |
| `OFFSET_OUT_OF_RANGE`, for a query's split | A false 55000 | The scan starts with the split's epoch, so the consumer validates it first |
| The end of a Kafka sink's progress topic | Older progress: repeated messages, or a permanent failure | The end is the offset of a tombstone that is written with `acks=all` |
| The end offset, for a query or `latest` | The range ends, or the source starts, at an earlier offset | None. Only a write can confirm a leader, and a source has no permission to write |
| The id of a topic that was created again during the pause | A false 55000, until `RESUME JOB` | None |

**Tests.** In `StreamOffsetsTest`, `StubKafkaBroker` returns to an older epoch and a shorter log. The tests of the reader and of `SKIP MISSING OFFSETS` failed before the change.
The table's other rows come from reading the code, and have no test with a stale leader.
