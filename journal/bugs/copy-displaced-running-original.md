# A recent copy displaced a running cluster

**Who found it.** The project's own record of known limits at f0d47fe.

**How it showed.** A copy of a running master's directory, with the same host and path, started before the original's next renewal. It claimed the warehouse, and the original exited, with
an acknowledged insert that only its log had. An original that was suspended meanwhile could commit and delete until its leader's next renewal, and its followers never read the claims.

**Cause.** A claim was compared once, and nothing tested whether its owner still ran.

**Fix.** The claim is now a lease.

- A claim has the boot id of the machine and the inode of the data directory. [Earlier](copy-of-cluster-deleted-original-files.md) these were rejected as a reason to refuse, because a restore
  changes them. They are now only a reason to wait: for 20 s, in which a running original renews its claim and so refuses the copy. A master does not wait if a peer has already registered.
- Every master reads the claims every 10 s. If its last read is older than 15 s by either clock, it starts no deletion, and reads them again before it acknowledges a commit.

The costs are 20 s at the start after a restore or a reboot of all masters, a field in the claim, the message `GetIncarnation`, the followers' reads, and 3 s for each commit while the
warehouse does not answer. After those 3 s the commit is acknowledged, so that `CANCEL JOB` or `DROP USER` works in an outage.

**Left open then;** a [renewal before each acknowledgement](../warehouse-ownership.md#a-copy-that-lacks-an-acknowledged-write) has since closed the second point. A copy takes over if the original stops, or is suspended, before its first renewal after the copy.

- No check can refuse every such copy. Let a cluster stop, and copy its directories. If the operator deletes the originals and starts the copy, that is the documented restore, which must start. If the
  originals lie on a machine that is switched off, the master reads exactly the same.
- The copy lacks what the original acknowledged in those at most 10 s. Only a write to the warehouse before every acknowledgement could record that. It was not built, because every
  change of the catalog would then fail in an outage of the warehouse.
- A deletion that had started before a suspension continues after it. An original that resumes just as the copy's wait ends can run beside it for 10 s more, because Garage has no conditional writes.

**Test.** In `WarehouseOwnershipTest`, `refusesACopyThatStartsBeforeTheOriginalsNextRenewal`, `resumedOriginalNeitherDeletesNorAcknowledgesAfterATakeover` and
`doesNotDelayAMasterThatJoinsItsRunningCluster`.
