# SELECT on a source missed a truncation of the log

**Who found it.** A model-run review of the detection of truncations in views.

**How it showed.** A broker lost a partition after a query was planned, and got new records at the same offsets. The query
returned those, without an error. With several splits, it could mix the two logs.

**Cause.** Each split started without a leader epoch, so its consumer could detect only the loss of records that it had read
itself.

**Fix.** A split has the partition's leader epoch at the time of planning, and a record of a later epoch within its range is
55000. A split in a stored plan of an earlier release has no epoch, and is not checked.

**Test.** `StreamIsolationTest.queryFailsIfTheLogIsRewrittenAfterItsPlanning`.
