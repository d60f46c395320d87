# A membership locked out the only superuser

**Who found it.** An independent model-run test of access control at 5caccb41.

**How it showed.** After `GRANT` of a role in `ldap_users`, the admin's password gave 28P01.

**Cause.** `GRANT` did not check that a superuser remains, and the check counted passwords that the directory replaces.

**Fix.** No statement can remove the last superuser with a password outside `ldap_users`. A cluster that has none already is not restricted further.

**Test.** `OwnershipTest.lastSuperuserWithALocalPasswordCannotJoinTheDirectoryRole`.
