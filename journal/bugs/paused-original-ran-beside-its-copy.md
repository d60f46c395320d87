# A paused cluster continued beside its copy

**Who found it.** A model-run review of the warehouse claims.

**How it showed.** In a unit test, a copy claimed the warehouse before the original's next renewal, as it can while the original's
machines are suspended. The original then renewed its claim. Each would have deleted files that the other's log refers to.

**Cause.** Only a starting master read the claims.

**Fix.** The leader reads them before each renewal, and exits if one is ahead of its log. That costs a listing and a read per
master every 10 s. Both clusters can still write until that renewal, because Garage has no conditional writes with which to fence one.

**Test.** `WarehouseOwnershipTest.stopsAPausedOriginalWhoseCopyHasStarted`.
