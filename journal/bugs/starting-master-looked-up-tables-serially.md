# A starting master looked up all tables serially

**Who found it.** An independent model-run fault test on an overloaded Garage.

**How it showed.** A restarted master refused logins for over 2.5 minutes. A thread dump showed it after the checks of the warehouse, in the write of the marker file.

**Cause.** A master that finds its log ahead of the claims looks up the metadata file of every table, to detect an incomplete restore. In a busy cluster that is the normal case,
because a generation is logged before it is stored. The lookups were serial, and each replaced file added a quorum read. The dump does not prove that they took
that time, since Garage also refused writes during the last minute.

**Fix.** The master looks up 64 tables at a time, and stops once the claims have caught up with its log. It no longer rewrites an existing marker file.
With 100 tables, concurrent commits and a proxy that delays each request to Garage by 1 s, one restart took 114 s before and 16 s after the fix.

**Test.** `WarehouseOwnershipTest.looksUpTablesConcurrentlyUntilARunningMasterHasStoredItsRenewal`.
