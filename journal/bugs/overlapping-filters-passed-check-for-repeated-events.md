# Sinks with different but overlapping filters wrote events twice

**Who found it.** A model-run review of the manual's promises at 5caccb41.

**How it showed.** Sinks with `v > 5` and `v > 10` into one table were accepted.

**Cause.** Any two different fingerprints counted as a division of the topic.

**Fix.** `SinkConditions` reduces the filters to comparisons with constants, and `ValueRanges` must show that no event passes both. Filters that it
cannot separate need `allow_duplicates`. The record of a sink that was dropped before cluster version 5 has only the fingerprint.

**Test.** `SinkLifecycleTest.refusesSinksWhoseFiltersCanOverlap` and `refusesToResumeBehindADroppedSinkWithAnOverlappingFilter`.
