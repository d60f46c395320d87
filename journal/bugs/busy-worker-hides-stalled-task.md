# A busy worker hid a stalled task

**Who found it.** The project's own record, by reading the code.

**How it showed.** In a test, the read of a table file hung while other requests on the worker waited for memory. The task was not retried, and the query ended at its timeout of 60 s.

**Cause.** A blocked task counted as advancing while any task of its worker waited for memory, or while the I/O queue of its class was not empty and moved.

**Fix.** A read or write of a table file in a directory, and the read of one batch of a local CSV or JSON file, names its job. Once it has run for 5 s, the worker's queues no longer count for that job's tasks.

A busy worker still hides a wait for S3 or the exchange store, which ends at their timeouts. Those can wait for
admission or for other operations, so their duration alone shows no fault.

**Test.** `StalledTaskTest.retriesAHungTaskWhileOtherWorkOfItsWorkerWaitsForMemory` and `attributesAHungReadOfATextFileToItsJob`.
`retriesATaskBehindHungIoWhileOtherWorkOfItsWorkerWaitsForMemory` is an expected failure, and passes without the requests for memory.
