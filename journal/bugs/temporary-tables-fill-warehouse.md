# A role without grants could fill the warehouse

**Who found it.** The project's own record. An independent model-run test of access control reproduced it at 39e6f95.

**How it showed.** Temporary tables filled a warehouse of 48 MB. The admin's `INSERT` failed with 58030, and a view got no event
while the role's session was open.

**Cause.** Every role could create temporary tables. They have no quota, and no privilege restricted them.

**Fix.** A temporary table needs `TEMPORARY` on the database, which no role has by default, or `CREATE` on a schema, with which the role
could write as much to a permanent table. A quota was rejected: S3 does not report its capacity, so no default both protects a small
warehouse and admits ordinary staging tables. The cost is an upgrade step for read-only roles that use temporary tables, and a new
privilege in the stored grants. A role that may write any table can still fill the warehouse.

**Test.** `PrivilegeTest.deniesEveryStatementToRoleWithoutGrants` and `temporaryTablesRequireGrant`; `WorkerLimitsTest.adminCanDenyTemporaryTables`.
