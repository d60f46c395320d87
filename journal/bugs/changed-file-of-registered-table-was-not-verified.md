# A changed file of a registered table gave old rows

**Who found it.** An independent model-run test of earlier leads at 5caccb41.

**How it showed.** After another program overwrote a data file, a scan counted none of its 1,000 new values. With `add_files`, it was 58030.

**Cause.** Tables without a name mapping were exempt from verification, so the caches kept the file's old identity.

**Fix.** `AdoptedFileVersions` also verifies the selected files of a registered table that are outside its directory. Cost: a lookup per such file and scan, and one read of its footer per master.

A change within the size, row count and bounds still passed. `RegisteredChecksums` now rewrites the manifests at the registration with each footer's checksum.
Cost: a second snapshot, and a read of each footer also for a table without partitions. A table that was registered earlier has no checksums until it is registered again.

**Test.** `ImportedFileTest.refusesOverwrittenFileWithoutChecksumThatExceedsItsBounds` and `refusesRegisteredFileThatChangedWithinItsBoundsUntilItIsRestored`.
