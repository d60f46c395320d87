# An undetected copy of a cluster could delete the original's files

**Who found it.** The project's own record of known limits at 39e6f95.

**How it showed.** A copy of the masters' directories with the same host names, paths and warehouse was accepted until an original
master restarted, which can take months. A unit test showed that even then it was accepted once its log index had grown, as it
does with each election.

**Cause.** Claims were written only at a start, and were compared by the log index.

**Fix.** Claims and the log have a generation, which only a successful claim or renewal advances. The leader renews its claim
every 10 s, so a copy of a running cluster is refused 10 s later. That costs one log entry, one lookup and one small write per 10
s, a keyspace, and a field in the claim, which is 0 in older ones. `trust_local_log` accepts an older generation, and the other
masters repeat their check ten times to let it do so.

A copy that starts before the original's next start or renewal is still accepted. Its log, settings and warehouse equal those of a
restart or a restore byte for byte, so no check of them can refuse it. Inode numbers were considered again: the documented restore
changes them, and a snapshot of a volume does not. A [later fix](copy-displaced-running-original.md) protects an original that still runs.

**Test.** `WarehouseOwnershipTest.refusesACopyOfARunningCluster` and `refusesAnOlderLogWhoseIndexElectionsHaveAdvanced`.
