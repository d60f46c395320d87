# A role without grants stopped the deletion of all files

**Who found it.** A model-run review of the manual's exceptions.

**How it showed.** While a new role kept a `REPEATABLE READ` transaction open, the files of a dropped table stayed. The role could turn its idle
timeout off, so it could prevent erasure and let the warehouse fill.

**Cause.** The pin of a transaction or an open result protects every table, whatever its role may read.

**Fix.** A session's pin names its role, and does not count while that role can use no relation. The versions that a running query scans stay
pinned. So `DROP ROLE` also releases the files. That made snapshots unreadable, and [a later fix](revocation-released-snapshot-files.md) narrows it.

**Test.** `PrivilegeTest.roleWithoutGrantsCannotStopDeletionOfFiles`.
