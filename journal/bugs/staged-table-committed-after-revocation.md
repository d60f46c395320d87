# `CREATE TABLE AS` committed after `REVOKE CREATE`

**Who found it.** A model-run review of the project's record at 5caccb41.

**How it showed.** A role ran `BEGIN; CREATE TABLE s.t AS ...`, lost `CREATE` on the schema, and committed. It then owned a new table there. A plain `CREATE TABLE` failed.

**Cause.** Definitions stage their authorization with their change, so that the commit repeats it. A table write staged only its files.

**Fix.** A write that creates a table stages the check of `CREATE`. Other changes of the role's memberships do not fail it. A staged statement that has lost a privilege now gives 42501
instead of 40001, because no retry can succeed.

**Test.** `PrivilegeTest.stagedTableDoesNotCommitAfterRevokeCreate` and `stagedTableCommitsAfterAnUnrelatedChangeOfMemberships`.
