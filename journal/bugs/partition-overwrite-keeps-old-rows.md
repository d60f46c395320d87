# Spark's dynamic partition overwrite kept the old rows

**Who found it.** An independent model-run test of table writes at 5caccb41.

**How it showed.** With buckets of a `NUMERIC`, or after `add_files`, the overwritten day had its old and its new rows.

**Cause.** Spark removes the files whose spec and partition equal those of a new file. It sees such buckets with the transform
`void`, and added files, like those from before a change of the partitioning, have another spec.

**Fix.** `PartitionOverwrite` refuses the commit if a partition field is hidden, or if the partition values and bounds of a
remaining file of another spec allow a row of an overwritten partition. It reads the manifests of the other specs.

**Test.** `ExternalCommitTest.refusesToOverwriteAPartitionWhoseTransformIsHidden` and
`overwritesAPartitionOnlyIfNoFileOfAnotherSpecHasItsRows`.
