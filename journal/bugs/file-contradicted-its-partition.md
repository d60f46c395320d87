# A registered file contradicted its partition

**Who found it.** An independent model-run test of the dependencies at 39e6f95, as a lead.

**How it showed.** A file in the partition `d = 1` stored 7 in `d`. A scan returned 7, and `WHERE d = 7` omitted the row.

**Cause.** Pruning uses the partition, and a scan prefers the stored column.

**Fix.** The comparison of footers with manifest entries also covers identity partitions, and fails with XX001. Returning the
partition's value, as Spark does, was rejected: the file's column bounds would then prune the row. Only tables with a name mapping
are compared, which Spark's `add_files` stores; Iceberg's own writers derive the partition from the rows.

An independent model-run test showed that a check in the scan is not enough: with bounds in the manifest, both `d = 7` and `d = 1`
pruned the file without an error. `register_table` therefore also compares the files whose bounds differ from their partition,
which costs one more pass over the manifests.

That still missed manifests without bounds, tables without a name mapping, and other transforms. `register_table` now reads every footer of a partitioned
table, and compares identity, time and bucket partitions. A table property records that. A table with a name mapping and without the property is compared at each
master's first filtered scan. Never pruning foreign files was rejected, because every query would pay for it.

Footers still missed text that differs after 12 bytes, buckets of text, and files without statistics. The master now reads the partition column of each file
whose footer does not confirm its partition. An earlier registration is also recognized by a manifest outside the table's directory.

The bucket of a file with field ids was exempt, because an Iceberg writer derived it from the rows. Its bounds alone do not reveal the ids 1, 3 and 4 in the first of two buckets, although
3 belongs to the second. Such files are now read too. A limit of 100 million values let a later file in the wrong bucket pass, and is removed.
Cost: one master reads the key column of the whole table at the registration, four files at a time.

**Test.** `ExistingDataTest.refusesAFileThatContradictsItsPartition`, `refusesAFileWithFieldIdsThatContradictsItsBucket`, `ImportedFileTest.verifiesBucketsOfAllFilesOfALargeTable` and `doesNotPruneAnUnverifiedFileThatContradictsItsPartition`.
