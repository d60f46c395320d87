# A rolling restart failed an open result although a copy existed

**Who found it.** An independent model-run test of client histories under faults at 39e6f95.

**How it showed.** A cursor failed with 58030 after the holder of the replica and then the producer were restarted. A third
worker had the segment.

**Cause.** `QueryResult` kept the holders that it was given first, and did not ask again once it had returned rows.

**Fix.** It requests the segment again. If the coordinator names the same segment, it skips the returned blocks and
continues. A recomputed segment can order its rows differently, which [a later fix](open-result-failed-without-a-replica.md) handles.

**Test.** `ResultRecoveryTest`.
