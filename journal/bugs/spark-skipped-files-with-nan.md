# Other engines skipped files with NaN

**Who found it.** The project's own record of external readers.

**How it showed.** Spark could omit NaN from the result of `ratio > 100`, although it orders NaN above all numbers.

**Cause.** Iceberg's upper bound excludes NaN, and its evaluator skips a file by that bound, or if the file has only NaN.

**Fix.** `FileMetrics` writes no upper bound for a column with NaN, and no NaN count for one with only NaN. Crossdock used neither. Earlier files keep their entries until they are rewritten.
The range of a manifest's partitions excludes NaN too, so Spark skipped the manifest of such a partition. `PortableBounds` omits these ranges, which the next commit also does for earlier manifests. Cost: no partition field prunes such a manifest.
PyIceberg compares rows by IEEE 754, where NaN is not greater than any number, so no metadata changes its result.

**Test.** `PortableBoundsTest.fileWithNanCanMatchAnyLowerLimit` and `manifestWithANanPartitionCanMatchAnyLowerLimit`.
