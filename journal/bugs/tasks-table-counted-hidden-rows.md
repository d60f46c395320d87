# system.tasks counted the rows that a view hides

**Who found it.** A model-run review of the source at 39e6f95.

**How it showed.** Every role read the input row counts of all tasks, also of the scans within a view.

**Cause.** Only the stage tables were filtered.

**Fix.** A role sees a task only if it sees the stages of its job. For a role other than a superuser, a read of `system.tasks` therefore also asks the
other masters.

**Test.** `PrivilegeTest.hidesTasksAndCountersOfOtherUsers` and `hidesTasksThatScanTableBehindView`.
