# A leftover takeover file blocked commits

**Who found it.** A model-run review of the journal at 5caccb41.

**How it showed.** A copy of a cluster that crashed during its start left `_owner/ID.takeover`. So did a master whose machine rebooted twice. After its next
15 s without the warehouse, the owner confirmed no commit and deleted no file until an operator removed that file.

**Cause.** The owner could not tell a crashed master from a slow one that had already passed its last check.

**Fix.** If no claim has belonged to the file for a minute, the owner advances its generation by a million, which the other log cannot have reached. It waits 20 s
for the other master's lease to expire, and deletes the file if there is still no claim. A slow master then exits at its first check, before it has acknowledged or deleted anything.
This needs nothing of the other master, so it also holds for earlier releases. A plain timeout was rejected, because a paused copy could then resume with the owner's generation.

A copy that has stored its claim may have acknowledged commits, so its file stays, and the operator decides which cluster runs.

**Test.** `WarehouseOwnershipTest.removesTheIntentOfACopyThatHasCrashedDuringItsStart`, `stopsACopyThatResumesAfterTheRemovalOfItsIntent` and
`keepsTheIntentOfACopyThatHasStoredItsClaim`.
