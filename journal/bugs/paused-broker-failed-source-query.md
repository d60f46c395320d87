# One paused broker of three failed a query on a source

**Who found it.** An independent model-run test of streams at 39e6f95.

**How it showed.** `SELECT` on a source failed with 58030 after 10 s, although the topic had three replicas.

**Cause.** The master sent each offset request once, and its admin client spent the whole timeout on the paused broker.

**Fix.** A statement's request has three attempts, each with a new client after a timeout. While all brokers are unreachable, the
error now takes 30 s instead of 10 s.

**Test.** `SourceFaultTest.queryReplacesAdminClientThatGetsNoReply`.
