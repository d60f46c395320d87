# `cluster start` failed after the loss of the controller's directory

**Who found it.** An independent model-run test of the operator's tools at 39e6f95.

**How it showed.** The empty broker exited with "inconsistent with current leader", and the command killed the cluster, up to
10 times in a row.

**Cause.** The other voters still named the empty broker as their leader.

**Fix.** See [the erased topic](empty-broker-erased-topic.md), which has the same cause.

**Test.** `BrokerReplacementTest`, which failed at this start before the fix.
