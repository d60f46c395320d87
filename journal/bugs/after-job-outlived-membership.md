# A former member's job still followed the role's job

**Who found it.** An independent model-run test of privacy at 5caccb41.

**How it showed.** After `REVOKE`, each run of the role's job started the former member's job, which also made `DROP JOB` fail.

**Cause.** Ownership was checked only when the trigger was set.

**Fix.** It is checked at each success, and the successor's run fails with 42501. `DROP JOB` removes the trigger of such a successor.

**Test.** `OwnershipTest.jobOfFormerMemberNeitherFollowsNorRetainsItsPredecessor`.
