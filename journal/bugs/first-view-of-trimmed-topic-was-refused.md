# The first view of a trimmed topic was refused

**Who found it.** A model-run comparison with 39e6f95.

**How it showed.** A source with `'latest'` or `'timestamp'` that had outlived Kafka's retention refused its first view with 55000.
So did a new source with `'group_offsets'`, if the group had no offset in a trimmed partition.

**Cause.** [The check for deleted startup offsets](first-output-skipped-deleted-startup-offsets.md) applied to every startup mode,
and took a missing offset for 0.

**Fix.** Only an offset that a consumer group has committed promises no gap, so only its deletion is refused. The other modes start
at the first retained record, as 39e6f95 documents, with a notice.

**Test.** `StreamHistoryTest.startsFirstOutputAtTheStartOfATrimmedLog`. `refusesFirstOutputWhoseStartupOffsetsWereDeleted` now uses
a consumer group.
