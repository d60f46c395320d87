# Concurrent large statements exhausted a master's heap

**Who found it.** An independent model-run stress test at 39e6f95.

**How it showed.** Eight connections each inserted 100,000 rows with `VALUES` (2 MB), and a 1 GB master exited. One at a time, all succeeded.
Sixty messages of 6 MB ended a 384 MB master too.

**Cause.** Reading, parsing and planning precede admission, and had no bound across sessions.

**Fix.** Large messages, and the parsing and planning of long texts, wait in a `HeapBudget` each. Short statements never wait.
The heap check alone would have refused ordinary parallel loads. A reservation expires, because planning can run a query that waits for
admission, and a client can stall inside a message; the heap checks then refuse what does not fit.
The cost is that a 1 GB master plans statements of 2 MB one at a time.

**Test.** `MasterLimitsTest.concurrentLargeInsertsSucceed` and `concurrentLargeMessagesSucceedOrAreRefused`; `HeapBudgetTest`.
