# A member of a superuser role read the rejected events of its dropped sink

**Who found it.** An independent model-run test of access control, shortly after 5caccb41.

**How it showed.** The member dropped the sink, and read the payloads in `NAME_dropped_errors` without `SELECT` on the source.

**Cause.** The table kept its owner because that could read it. Members inherit the ownership, but not `SUPERUSER`.

**Fix.** The table goes to the owner, or else a superuser, all of whose members could read the error table. If every superuser has another member, it goes to `dropped_errors_owner`,
a role without a login or members that the drop creates. An owner name without a role would have needed a case in every catalog, and a refusal would have blocked `DROP SINK`.

**Test.** `SinkLifecycleTest.memberOfASuperuserCannotReadItsDroppedErrors` and `nobodyInheritsDroppedErrorsIfEverySuperuserHasAMember`.
