# A worker that continued after a pause deleted the replicas that replaced it

**Who found it.** An independent model-run test of client histories under faults at 39e6f95.

**How it showed.** A cursor failed with 58030 after the worker that produced its result was stopped for 8 s. Killing that
worker did no harm.

**Cause.** The worker took its closed connection for the end of the query, and told its peers to delete the replicas. The
collection of ended jobs did the same if the worker had reconnected only to other masters.

**Fix.** Only a release message of the coordinator deletes replicas on peers. Otherwise each worker deletes its own copies.
Cost: after the loss of a master, the replicas of its queries can stay for 10 s longer.

**Test.** `WorkerServerTest.workerThatLostItsMasterKeepsTheReplicasOnItsPeers`.
