# A swap disclosed an error and denied readers

**Who found it.** A model-run review; the third case while fixing the others.

| How it showed | Cause | Fix |
| --- | --- | --- |
| The new owner of a failed view read an error that quoted a hidden row | The error was redacted once, for the owner at the failure | The swap redacts it for the new owner. The stored error has no SQLSTATE, so this applies to any error |
| A `REPEATABLE READ` reader got 42501 after a swap | It combined the snapshot's relation id with the current grants, which had moved to the other id | The keyspace `grant_origins` records where each set of grants went, and `FixedSnapshot` follows it |
| A swap got 42501 after a swap of a joined view in the same transaction | The same combination, in the check of the new owner | The check resolves names in the transaction |

**Rejected.** Following grants by name needs no stored state, but cannot tell a swap from two renames, after which a revocation on
the renamed relation must apply at once. Applying all current grants to the snapshot's relation would disclose the old view's rows to
a role that was granted only the new ones; that reader gets 40001.

**Test.** `SwapPrivilegeTest`.
