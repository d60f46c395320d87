# A role without grants created scheduled jobs

**Who found it.** An independent model-run test of access control at 39e6f95.

**How it showed.** `CREATE JOB nightly SCHEDULE '* * * * *' AS SELECT 1` succeeded for a new role, took the name, and made `DROP ROLE` fail.

**Cause.** Only the job's statement was checked.

**Fix.** `CREATE JOB` requires a privilege on a permanent relation, or `CREATE` on a schema. Requiring `CREATE` alone would stop the roles that
schedule loads with only `INSERT`.

**Test.** `PrivilegeTest.jobRequiresSomePrivilege`.
