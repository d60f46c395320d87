# A newer log ran on a restored warehouse

**Who found it.** An independent model-run test of the fix for logs from before a restore.

**How it showed.** A restore replaced the warehouse and two of three masters' directories. The third master's log won, and a
table that was written after the backup failed for its missing metadata file. A restore of the warehouse alone did the same.

**Cause.** The restored logs are prefixes of the third, like those of masters that were down. The warehouse claims refused only
a log that is older than they are.

**Fix.** A master whose log is ahead of the claims looks up the metadata file of each table, and exits if one is missing. Either
sign alone was rejected. A log is also ahead after a failed renewal or a move, and one damaged table must not stop a cluster. If
both happen together, the message says how to accept the loss. The cost is one lookup per table at such a start. A restore
that lacks no table's file, because nothing was written since the backup, keeps the newer roles and views.

**Test.** `BackupTest.refusesAWarehouseThatWasRestoredWithoutTheLog`, and in `WarehouseOwnershipTest`,
`refusesAWarehouseThatIsOlderThanTheLogUntilItsClaimsAreDeleted` and `acceptsALostRenewalOrADamagedTable`.
