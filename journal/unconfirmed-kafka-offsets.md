# Offsets that Kafka cannot confirm

**Problem.** A model-run review reproduced three faults, in each of which the code guessed what Kafka had not confirmed.

| Situation | Guess | Result |
| --- | --- | --- |
| A view is created while Kafka is unreachable | Record timestamps tell whether a deleted record followed the statement | 2 of 3 backdated events, no error |
| A broker has no topic ids, so the client reports the zero id | Equal ids mean the same topic | 20 of a recreated topic's 30 events, no error |
| That broker is upgraded | Another id means another topic | The sink fails, and `SKIP MISSING OFFSETS` gives 30 rows for 20 events |

## Start offsets

| Option | Assessment |
| --- | --- |
| Accept the output, and start it at the source's startup offsets | Reports deleted records, but fails on every trimmed topic, and misses a topic that is created again before the start |
| **Refuse the statement with Kafka's error** | No guess. A wrong password or certificate now also fails the statement instead of the job |

The first option serves for stored outputs without offsets, as one fallback in `StreamCatalog.getOffsets`. The coordinator's unresolved
outputs, its Kafka requests and the timestamp comparison are deleted, with their tests. `StartOffsetValidator` stays: the rest of it compares
confirmed offsets, to refuse sinks that would repeat events.

## Topic ids

| Option | Assessment |
| --- | --- |
| Check only in `CREATE SOURCE` | Incomplete, unless a source can no longer precede its topic |
| **Probe in `CREATE SOURCE`, and require the id for each new output** | Complete, because an output now needs Kafka's answer. An unreachable broker delays `CREATE SOURCE` by three timeouts of 1 s |
| Also stop existing outputs | Retention would delete their events while they wait for the broker's upgrade |

A stored zero id matches any id, so offsets survive the upgrade. That alone was the first design, and is not enough: a paused output and a
source's startup offsets would keep the zero id, and match a topic that is created again years later. So `TopicIdRecorder` asks for the id
every 2 s, and stores it in all offsets of the source. A dropped sink's record names no source and keeps the zero id. It counts as
an overlap with any topic, and only a sink of the same name can resume it.

**Existing outputs stop after all.** The table's last option was rejected wrongly: retention causes an explicit error, whereas a topic that is
created again lost events silently. The reader now refuses the zero id, and `TopicIdRecorder` gives paused outputs the same error.
They do not resume by themselves, because the upgrade cannot show that the topic is the same. Stored offsets identify no record, leader epochs
restart at 0, and retention or compaction can delete any record that would serve as a fingerprint. The error asks the operator to decide with `RESUME JOB`.

**Tests.** `StreamOffsetsTest` runs a real master and worker against `StubKafkaBroker`. No real broker before Kafka 2.8 was run.
