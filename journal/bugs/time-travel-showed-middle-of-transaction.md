# Time travel showed the middle of a transaction, or nothing

**Who found it.** An independent model-run test of stored tables at 39e6f95.

**How it showed.** After `BEGIN; UPDATE ...; CREATE OR REPLACE TABLE ...; COMMIT`, the state between the statements was a readable
snapshot. For any transaction with two writes, `FOR TIMESTAMP AS OF` a time between them was 42704.

**Cause.** The replacement stored the transaction's own version as the predecessor. The old version ended at the transaction's
first write, and the new one started at its last.

**Fix.** A predecessor's entry records its last committed version, and a later one is not listed. Storing the committed version as
the predecessor would be wrong, because the transaction's writes can already have expired files to which it refers. A table that
one transaction creates and replaces is deleted. Each write of a transaction moves the end of the committed version to its own
time.

The entry has a new field, `committedLocation`. An entry without it counts as committed, so the intermediate snapshots that
39e6f95 stored stay until they expire.

**Test.** `TimeTravelTest.recordsOneVersionForATransaction` and `retainsEveryCommitOfRandomTransactions`.
