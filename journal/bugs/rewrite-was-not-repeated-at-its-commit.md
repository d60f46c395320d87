# An autocommit rewrite was not repeated after a conflict at its commit

**Who found it.** An independent model-run test of stored tables at 39e6f95.

**How it showed.** With two clients that ran `MERGE` in autocommit mode, 107 of 685 statements failed with 40001, and 117 of 260 on Garage.

**Cause.** Only a conflict at the end of the tasks started the statement again. For a small statement, writing the metadata afterwards takes about as long as the tasks.

**Fix.** The session runs the last statement of an implicit transaction again if its commit finds a rewrite conflict. The protocol has already sent the command tag, so the commit
still fails if the row count differs. Holding the commit ticket from the end of the tasks was rejected: a client that delays its Sync would block checkpoints.

**Test.** `TransactionConflictTest.rewriteThatConflictsAtItsImplicitCommitStartsAgain`.
