# A topic that was created again had a negative backlog

**Who found it.** An independent model-run test of the web UI at 39e6f95.

**How it showed.** `system.source_offsets` had an `end_offset` below `committed_offset` and a lag of 0, and the web UI showed
their negative difference.

**Cause.** The row combined the offsets of the old topic with the end of the new one.

**Fix.** The end and the lag are NULL if the topic has another id, or if its log ends before the committed offset, as after a
truncation.

**Test.** `SourceFaultTest.recreatedTopicHasNoNegativeBacklog`.
