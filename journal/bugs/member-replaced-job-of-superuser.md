# A member ran statements as another role by replacing its job

**Who found it.** An independent model-run test of access control at 5caccb41.

**How it showed.** A member of a superuser role read server files through that role's job. Another left its resource group the same way.

**Cause.** A replacement keeps the owner, and needed only ownership.

**Fix.** It needs what `SET ROLE` needs. Replacing a superuser's view or sink, and a swap that changes owners, need what `OWNER TO` needs. Members that did so must now use a superuser.

**Test.** `OwnershipTest.memberCannotDefineWhatRunsAsSuperuser` and `memberReplacesJobOnlyWithinItsResourceGroup`.
