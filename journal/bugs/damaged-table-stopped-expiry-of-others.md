# One damaged table stopped the expiry of others

**Who found it.** An independent model-run test of the dependencies at 39e6f95.

**How it showed.** With an empty manifest list in one table, the overwritten files of all tables with later names stayed.

**Cause.** `SnapshotExpirer` caught only `QueryException` per table, and Iceberg's exception ended the round.

**Fix.** It logs any runtime exception of one table and continues with the next.

**Test.** `TimeTravelTest.appliesTheRetentionBesideADamagedTable`.
