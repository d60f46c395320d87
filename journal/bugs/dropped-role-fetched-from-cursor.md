# A dropped role kept reading through a cursor

**Who found it.** An independent model-run test of access control at 39e6f95.

**How it showed.** `FETCH ALL` returned all rows after `DROP ROLE`.

**Cause.** Only a statement that reads the metadata checked its role.

**Fix.** `FETCH`, `MOVE` and the Execute of a suspended portal check the role. Each now costs one read from a quorum of masters, and fails without a
quorum.

**Test.** `PrivilegeTest.droppedRoleCannotFetch` and `AccessControlTest.droppedRoleCannotResumePortal`.
