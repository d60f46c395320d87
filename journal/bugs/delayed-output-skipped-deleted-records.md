# An output that waited for Kafka skipped deleted records

**Who found it.** A model-run review of the stream code.

**How it showed.** A view was created while Kafka rejected its password. Two events arrived, Kafka deleted the first, and the
password was corrected. The view had one event and no error.

**Cause.** The start offsets were the start of the log when Kafka first answered, however long after the statement that was.

**Fix.** A partition starts there only if it retains a record from before the statement. Otherwise it keeps its startup offset, so
the reader fails with the deleted range, and `SKIP MISSING OFFSETS` accepts it. Failing for every trimmed partition was rejected,
because every old topic has one.

Kafka keeps no time of a deletion, so the evidence is the records' timestamps. A partition that was already empty at the statement
fails the output without a loss. A loss stays unreported if the producer gives new records a timestamp from before the statement.

**Test.** `SecuredKafkaTest.readsWithSaslOverTlsAndReportsRejectedLogins`, in `verifyDelayedStart`.
`delayedViewReportsDeletedRecordsWithBackdatedTimestamps` is an expected failure.
