# SKIP MISSING OFFSETS rewound a sink to the end of a stale leader

**Who found it.** A reading of the code, confirmed by an independent model-run test of histories under faults at 5caccb41.

**How it showed.** A sink appended 100 events twice, although Kafka had lost nothing.

**Cause.** The statement limited the stored position to a stale leader's end offset.

**Fix.** The end offset comes from the leader that the replicas confirm. See [stale leaders](../stall-after-broker-pause.md).

**Test.** `StreamOffsetsTest.skipDoesNotRewindToEndOfStaleLeader` and `staleLeaderAloneGivesNoEndOffset`.
