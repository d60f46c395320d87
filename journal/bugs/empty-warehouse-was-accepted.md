# Nodes accepted an empty directory as the warehouse

**Who found it.** An independent model-run test of the operator's procedures at 39e6f95. The worker's case was its untried lead,
and was reproduced during the fix with a private mount.

**How it showed.** A master that started before the warehouse was mounted claimed the empty directory, and acknowledged a table
there. A worker without the mount wrote an acknowledged `INSERT` to its own disk. Both tables were unreadable afterwards.

**Cause.** The master compared only paths, and took missing claims as permission. Writers create missing directories, and nothing
checked a worker's files.

**Fix.** A master whose log has tables, or records the marker file `_owner/warehouse`, needs to find a claim, that marker or a
table's metadata file. Requiring a table's file in every case was rejected, because one damaged table could then stop a cluster.
Before a commit to a local warehouse, the master checks that it sees each new file, which costs one `stat` per file. Files in S3
are not checked, because that would cost a request per file, and a missing bucket fails the upload.

**Test.** `WarehouseOwnershipTest.refusesAWarehouseWithoutClaimsAndTables`,
`refusesAnEmptyWarehouseOfAClusterWithoutTablesUntilItIsMarked`, and
`TimeTravelTest.commitsNoVersionWithAFileThatTheMasterDoesNotSee`.
