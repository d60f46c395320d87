# How the benchmarks know that a result is right

**Problem.** A run counts only if every answer is right and each event is counted once, in intermediate states too. The
peer measurements (Trino and Flink) compared only each view's totals at the end. That misses an event in the wrong
group, and any state that is briefly wrong after a recovery. The reference run has 120 million events.

## Views

| Option | Why not, or result |
| --- | --- |
| Totals only | A lost and a duplicated event can cancel in the count; wrong groups are invisible |
| Read the topic back into DuckDB | Needs the whole topic on disk; retention is 150 s to bound the disk. Not built |
| Keep expected groups in the producer | Takes CPU and cache from the producer during the measurement, and cannot give an earlier prefix. Not built |
| **Replay the seeded generator after the run** | Chosen. No cost during the run, and any prefix can be rebuilt |

The replay needs each event's partition and offset. The producer therefore hashes the shipment id itself (Murmur3; the
peers' producer left that to Kafka's Murmur2) and is the topic's only, idempotent, writer.

A query on a view does not say which checkpoint it read. Reading the offsets before and after it leaves most samples
ambiguous when a checkpoint completes every 2 s. Instead each checked query returns the view's event count. That count
identifies one checkpoint among those that a 200 ms poll of `system.source_offsets` recorded, and the rest of the result
must match the replay of that checkpoint's offsets. The poll times also bound it: a result older than a checkpoint seen
before the query, or newer than one still absent after it, fails. `checkpoint_id` was added to that table to tell a
missed poll from a count that no checkpoint had.

The oracle is itself tested against views that DuckDB computes from the JSON text, and must reject a lost event, a
duplicate, a swap between partitions, a stale state and an uncommitted one (`ViewVerifierTest`).

## Staying comparable with the peers

The generator and the query renderer were first written in Python, and the peers ran those. The Java versions were
compared with them: all six tables at scale 0.05 have equal rows, and 2,000 rendered queries are equal byte for byte
(this needed Python's Mersenne Twister seeding and its 53-bit doubles). `WorkloadDefinitionTest` pins the queries' hash.

## Idle baselines

The queries and the nightly job are repeated on the idle cluster after the load, not before. Before, the JIT compiler is
colder than during the measurement, which would flatter the ratios. The repetition is serial, so it is a stricter
baseline than the same arrivals on an idle cluster. The caches are warm for it, and the replaced worker is the coldest.

The demo does not limit the batch slowdown. On 2 cores that other programs also used, it measured 3.1 times, because the
producer, the broker, three masters and three workers share those cores. That run took 129 s, and the cluster's
processes had at most 4.1 GB resident.
