# A new role saw the jobs of a dropped role of its name

**Who found it.** An independent model-run test of access control at 39e6f95.

**How it showed.** After `DROP ROLE ana` and `CREATE USER ana`, `system.jobs` showed the old SQL, and an error that quoted a value.

**Cause.** A job recorded only the name of its role.

**Fix.** Session jobs and stages also carry the role's id, as an internal column. System tables and `CANCEL JOB` compare it. The messages between
masters have the additional field.

**Test.** `PrivilegeTest.reusedRoleNameGivesNoAccessToJobs`.
