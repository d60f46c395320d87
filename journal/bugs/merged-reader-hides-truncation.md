# A shared reader hid a truncation from its leading output

**Who found it.** An independent model-run test of the core at 39e6f95.

**How it showed.** Two sinks at different offsets restarted while the broker was down. The log lost the records between them,
and the leading sink skipped the new records at those offsets.

**Cause.** Their readers merged before either had reached Kafka, and the merged reader validated only the lower position.

**Fix.** `OffsetTracker` fails an output if a record that it skips has a newer leader epoch than its position.

**Test.** The view `at_end` of `StreamIsolationTest.detectsTruncationOfAPartitionThatTheReaderHasNoRecordOf`.
