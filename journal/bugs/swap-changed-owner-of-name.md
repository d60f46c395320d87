# SWAP changed the owner of a name

**Who found it.** An independent model-run test of access control.

**How it showed.** After a swap with another role's new version of a materialized view, the owner of the name got 42501 on it.

**Cause.** The swap exchanged the grants, so that each name kept them, but each owner followed its view.

**Fix.** The owners are exchanged too. A view runs with its owner's privileges, so the swap fails with 42501 unless the new owner has those
that the previous one needed.

**Test.** `PrivilegeTest.swapKeepsOwnerOfEachName`.
