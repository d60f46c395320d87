# A bucketed copy returned the old rows of an overwritten file

**Who found it.** An independent model-run test of the engine and its caches at 5caccb41.

**How it showed.** Another program corrected a value in an added file without changing its size or footer. Scans returned the new value, and a repeated join the old one.

**Cause.** The file ids came from a cached listing of the snapshot, and parts were matched to the statement's splits by path.

**Fix.** `ProjectionOutput` computes the ids from the job's own splits, and drops a part that has another id for one of their paths. A split with a new content version renews the listing, so the copy is built again.
Cost: one hash per scanned file in a job that reads a copy.

**Test.** `ProjectionInputsTest.scansAFileWhoseContentVersionDiffersFromThatOfItsPart` and `CopyPolicyTest.anOverwrittenFileDoesNotHaveTheIdOfItsListing`.
