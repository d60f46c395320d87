# A stream kept the current_user of a role that did not own it

**Who found it.** An independent model-run review of the access control fixes.

**How it showed.** A swap gave a role the admin's materialized view of a plain view with `WHERE who = current_user`, and so the admin's rows. A sink
that the admin replaced wrote `admin` as `current_user`, although it kept its owner.

**Cause.** The value is a constant of the stored plan, and came from the statement's user.

**Fix.** A replaced sink is planned for its owner. A swap that changes the owner of such a query fails with 0A000, because a new plan would not
correct the existing rows. The check reads the stored statements, so it covers earlier views too.

**Test.** `PrivilegeTest.swapRefusesNewOwnerOfQueryWithCurrentUser` and `StreamSafeguardsTest.currentUserOfReplacedSinkIsItsOwner`.
