# A changed file of a registered table gave old rows

**Who found it.** An independent model-run test of earlier leads at 5caccb41.

**How it showed.** After another program overwrote a data file, a scan counted none of its 1,000 new values. With `add_files`, it was 58030.

**Cause.** Tables without a name mapping were exempt from verification, so the caches kept the file's old identity.

**Fix.** `AdoptedFileVersions` also verifies the selected files of a registered table that are outside its directory. Cost: a lookup per such file and scan, and one read of its footer per master.

**Test.** `ImportedFileTest.refusesOverwrittenFileWithoutChecksumThatExceedsItsBounds`.
