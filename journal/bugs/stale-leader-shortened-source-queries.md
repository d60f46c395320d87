# A stale Kafka leader shortened the queries of a source

**Who found it.** An independent model-run test of histories under faults at 5caccb41.

**How it showed.** While a resumed broker was stale, every `SELECT` and `CREATE TABLE AS` succeeded with 100 of 200 acknowledged events.

**Cause.** The admin client accepts the end offset of any broker that answers as the leader. The startup modes used the same offsets.

**Fix.** `LeaderClient` asks a partition's replicas for its leader first; see [stale leaders](../stall-after-broker-pause.md). A statement opens a
connection to each replica. It waits 300 ms per request for a silent one, and fails with 58030 without a majority of the in-sync replicas.

**Test.** `StreamOffsetsTest.queryReadsToEndOfCurrentLeader` and `latestSourceStartsAtEndOfCurrentLeader`.
