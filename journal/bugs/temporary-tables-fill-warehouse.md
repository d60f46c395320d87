# A role without grants can fill the warehouse

**Who found it.** The project's own record. An independent model-run test of access control reproduced it at 39e6f95.

**How it showed.** Temporary tables filled a warehouse of 48 MB. The admin's `INSERT` failed with 58030, and a view got no event
while the role's session was open.

**Cause.** Every role can create temporary tables. They have no quota, and no privilege restricts them.

**Fix.** Open, and no fix was tried. It needs a quota that covers running writes on all workers, or a `TEMPORARY` privilege.

**Test.** `WorkerLimitsTest.adminCanDenyTemporaryTables` is an expected failure. It shows that the admin cannot deny the
privilege; filling a warehouse needs a file system of its own.
