# A member of a superuser role unmasked that role's view

**Who found it.** An independent model-run test of access control, shortly after 5caccb41.

**How it showed.** The member replaced the function with which the view masked a table, and read values on which it had no privilege.

**Cause.** Members inherit ownership but not `SUPERUSER`, and functions lacked the check that [jobs and views have](member-replaced-job-of-superuser.md).

**Fix.** Replacing or dropping a superuser's function needs a superuser.

**Test.** `OwnershipTest.memberCannotDefineWhatRunsAsSuperuser`.
