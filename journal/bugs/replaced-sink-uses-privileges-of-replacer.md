# A replaced sink ran with the privileges of its replacer

**Who found it.** An independent model-run test of access control at 39e6f95.

**How it showed.** After a superuser had replaced a sink, a revocation from its owner did not stop it. After a member of the
owner had replaced it, dropping that member did.

**Cause.** The dependencies of the new query were recorded for the statement's user, although the sink keeps its owner.

**Fix.** They are recorded for the owner, who must have the privileges when the statement runs. A sink that an earlier release
replaced keeps its dependencies until it is replaced again.

**Test.** `StreamSafeguardsTest.replacedSinkRunsWithThePrivilegesOfItsOwner`.
