# A new master acted as the lost master whose address it had

**Who found it.** An independent model-run test of the operator's tools, shortly after 5caccb41.

**How it showed.** The new master exited at `DROP MASTER`, its addition failed, and the cluster deleted no more files.

**Cause.** It accepted the Raft calls for the lost master, so it received the log, registered, and counted towards quorums as that voter.

**Fix.** A master refuses a call that names another receiver. The request for a read's term names none, so a master with an empty log confirms no read.

**Test.** `RejoinTest.doesNotAnswerForAnotherMasterAtItsAddress`.
