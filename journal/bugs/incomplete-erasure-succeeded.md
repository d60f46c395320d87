# An incomplete erasure succeeded

**Who found it.** A model-run review of the documented defaults of 75268793.

**How it showed.** `expire_snapshots` returned success, with a notice, while a paused output or a versioned bucket kept the erased rows.

**Cause.** An error would have rolled the expiry back.

**Fix.** The expiry commits separately, and the call then fails with 55006. In a transaction, it only fails: after `rollback_to_snapshot`, a separate expiry would remove the snapshot that the aborted rollback still needs.

**Test.** `StoppedReaderErasureTest` and `ErasureTest.erasureFailsUntilAnotherRolesPausedViewOfASourceIsResumed`. The bucket's refusal takes the same path, and has no test of the statement.
