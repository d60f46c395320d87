# The first output of a source skipped deleted events without an error

**Who found it.** A model-run comparison of the documents with the requirements.

**How it showed.** A source had `startup_mode = 'latest'` or `'group_offsets'`, and Kafka deleted later records before its first
view or sink was created. That output started after them, so nothing ever read or reported them.

**Cause.** The start offsets of every new output were raised to the start of the log.

**Fix.** `HistoryGuard` refuses that with 55000 until the source has completed a checkpoint. A later output gets a notice; see
[the decision](../limits/streams.md#a-new-output-starts-at-the-first-retained-record).

**Test.** `StreamHistoryTest.refusesFirstOutputWhoseStartupOffsetsWereDeleted`. It replaces a test that required the skip for a first
output, and still requires it for a later one.
