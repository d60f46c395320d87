# A copy of the masters could start without files that the original had deleted

**Who found it.** The project's own record of known limits at 5caccb41, as a deletion that continues after a suspension.

**How it showed.** That order is harmless by itself: a deletion starts only after a renewal that refuses every log without its entry of garbage. Two gaps in that rule
showed in unit tests, and neither needs a suspension.

**Cause.** A copy could have the entry, and also the pin of a job or a paused view that the original removed later. And one failed renewal permitted the deletion.

**Fix.** The renewal also covers the last change of the pins. Only three failures in a row permit a deletion, because a full warehouse can store no renewal and needs deletions.
A resumed original can still finish a checkpoint before it exits, with the checkpoint ids of its copy. So the names of state files now end with a random number, which also keeps
the files on workers that ran through a restore apart.

**Test.** `GarbageCollectorTest.deletesAPinnedFileOnlyOnceTheClaimCoversTheRemovalOfItsPin` and `WarehouseOwnershipTest.repeatsAFailedRenewalBeforeADeletion`.
