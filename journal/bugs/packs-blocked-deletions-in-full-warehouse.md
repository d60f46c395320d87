# Packs blocked all deletions in a full warehouse

**Who found it.** An independent model-run test of overload at 5caccb41.

**How it showed.** With 64 views and a full warehouse, `DROP TABLE` freed no byte, so writes and views stayed stopped.

**Cause.** Garbage waits for the unpacking of earlier packs, which can create its files. The unpacking needs space.

**Fix.** While an unpacking has failed, the collector deletes the existing files of later garbage at once. The entries stay for their regular deletion, so the unpacking leaves no file behind. Without a failure, there are no additional requests.

**Test.** `GarbageCollectorTest.freesSpaceWhileTheUnpackingFailsAndRepeatsTheDeletionAfterwards`.
