# A refilled first master could elect itself

**Who found it.** A model-run review of the fix for [an old disk of a single master](old-disk-of-single-master-elected-itself.md).

**How it showed.** With scripted peers: an empty master received the first entry of the log, in which it was the only voter. The leader fell silent, and the master elected itself beside the real cluster.

**Cause.** Raft uses the last configuration in the local log, and an election of one voter has no call that `RecoveryGuard` could withhold.

**Fix.** `RefillGuard` pauses elections before it stores such a configuration, unless that is the end of the peers' logs, and resumes them once the log covers the guard's bound.
A marker file makes a restart in between compare the log with all other masters, and discard it.

**Test.** `RejoinTest.doesNotElectItselfAtAnOldConfigurationWithOneVoter`.
