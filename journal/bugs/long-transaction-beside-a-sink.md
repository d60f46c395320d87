# A long transaction on a sink's table was quadratic and never committed

**Who found it.** Independent model-run stress and table tests at 39e6f95.

**How it showed.** Beside a sink with a checkpoint every 500 ms, 130 of 600 single-row inserts ran in 120 s and wrote 27,000 files. The `COMMIT` of 2,500 inserts had not returned after 251 s,
and ignored cancellation.

**Cause.** After each checkpoint, every staged statement wrote its table version again. Once that took longer than the 10 s for which a checkpoint waits, the commit lost its ticket,
took no new one, and lost every later attempt.

**Fix.** `FileWrites` merges the consecutive appends and rewrites of a table into one version whenever its base has changed. It must not merge on an unchanged base, because a later
`INSERT OVERWRITE` that read the table compares metadata locations. Staged changes are not applied again while nothing that they read has changed. A commit takes a new ticket after
losing one, fails with 40001 after five, and can be cancelled between changes. Many overwrites or column changes of one table in one transaction still cost one version each.

**Test.** `TransactionConflictTest.concurrentCommitDoesNotMultiplyTheFilesOfStagedWrites`; `CommitQueueTest.failsACommitThatAlwaysOutlastsItsTicket`.
