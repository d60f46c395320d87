# A cut-off leader fenced a healthy master when its links returned

**Who found it.** An independent model-run test of client histories under faults at 39e6f95.

**How it showed.** After the leader's links were closed for 8 s, a transaction on a follower failed with 40001 and its
temporary table was gone.

**Cause.** The leader decided to fence the peers that it could not reach, waited for a quorum, and logged the decision
through the new leader.

**Fix.** After the quorum read, the master probes the peer once more and tests that it still leads. Cost: a silent master is
fenced up to 250 ms later.

**Test.** `MasterGroupTest`.
