# SWAP required privileges on the relations behind a plain view

**Who found it.** An independent model-run review of the access control fixes.

**How it showed.** Two materialized views of different owners read a plain view of one of those owners. Their swap failed with 42501 on the source,
which 39e6f95 accepted.

**Cause.** The new owner took every dependency of the previous owner, also those that this role had as the owner of the plain view.

**Fix.** A dependency records whether the output's own query names the relation, and only such a one moves. In an output that was stored without that
field, the inputs of its owner's plain views count as indirect, also if the query names one of them too.

**Test.** `PrivilegeTest.swapTransfersOnlyDirectDependencies`.
