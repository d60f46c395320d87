# EXECUTE skipped the quorum read

**Who found it.** An independent model-run test of clients, shortly after 5caccb41.

**How it showed.** After `PREPARE p`, a named Parse of `EXECUTE p` with its Bind and Execute in one packet read a stale catalog on a master that had been paused, and omitted acknowledged rows.

**Cause.** An execution reuses the quorum read of its Parse if it had arrived by then. The Parse of `EXECUTE` makes no such read, but marked the arrived messages, which then reused the earlier read of `PREPARE`.

**Fix.** That Parse marks no messages.

**Test.** `QueryProcessorTest.messageAfterTheParseOfExecuteNeedsItsOwnQuorumRead`.
