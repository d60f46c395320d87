# A warehouse outage failed a view

**Who found it.** An independent model-run test of the [fix for missing files](missing-own-file-restarted-all-outputs.md).

**How it showed.** A local warehouse was absent on all nodes for 30 s, and a worker was lost. A view with an aggregation failed,
and needed `RESUME JOB` after the warehouse had returned.

**Cause.** The remaining worker did not find the view's state files, which counted as damage.

**Fix.** A missing file counts only while the master sees `_owner/warehouse`. This also applies to joined tables.

That left workers that lack the mount while the master has it. With an empty tmpfs over the warehouse of the only worker, an aggregating and a joining view both failed.
A worker now reports a missing file as an I/O error unless it sees that marker above the output's state directory. Both views then resumed by themselves when the mount returned.

**Test.** `CheckpointCoordinatorTest.countsMissingFilesOnlyWhileTheWarehouseIsMounted` and `WarehouseMountTest`.
