# A second rollback was refused for rows that the first had discarded

**Who found it.** A model-run test of repeated rollbacks at f0d47fe.

**How it showed.** After a forced rollback of a sink's table, each further rollback to that snapshot failed with 55006, although
the sink had appended nothing since.

**Cause.** The table property with the version of the last stream commit outlasted the rollback of that commit.

**Fix.** A rollback restores the property with the rows. A rollback to a snapshot that has the sink's rows therefore protects them
again.

**Test.** `TableEvolutionTest.keepsASnapshotThroughSinkCommitsAndProtectsTheSinksRows`.
