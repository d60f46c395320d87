# One empty broker of a local cluster erased the topic on all three

**Who found it.** An independent model-run test of the operator's tools at 39e6f95.

**How it showed.** After `cluster stop` and the deletion of the directory of the broker that had stopped last, `cluster
start` failed several times. Once it succeeded, the topic had 0 of 1,200 events.

**Cause.** The launcher started the empty broker together with the others. They still named it their controller, so it
exited, and the launcher killed them. That unclean shutdown left the empty broker as the only candidate for leader.

**Fix.** An empty broker starts only after the intact ones lead every partition of which they have a replica. Where only the
lost replica is eligible, the launcher requests an unclean election among the intact ones. Without a running majority of
intact brokers, it refuses to start the empty one. Unchanged: brokers on other machines are not seen, and the loss of two
directories of three is not survived.

**Test.** `BrokerReplacementTest`.
