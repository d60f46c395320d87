# Jobs with a query ignored max_running_queries

**Who found it.** An independent model-run test of access control at 5caccb41.

**How it showed.** Five jobs of one member ran at once with a limit of 1. A REST commit ignored `max_statement_timeout`.

**Cause.** The run released its permit, and its query was admitted as if the run still counted towards the group.

**Fix.** Such a query counts itself. A REST commit gets the group's timeout.

**Test.** `ResourceGroupTest.limitsTheMembersOfARoleAndNoOthers`.
