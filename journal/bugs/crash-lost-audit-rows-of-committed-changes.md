# A master's crash lost the audit rows of committed changes

**Who found it.** A model-run review of the project's record at 5caccb41.

**How it showed.** A `GRANT` or definition stayed in effect without a row in `system.audit_log` if its master crashed within 2 s, or stopped while the warehouse was unavailable.

**Cause.** The change was in the replicated log, but its row only in the master's memory until the next write to the warehouse.

**Fix.** From cluster version 5 on, the row is part of the change's log entry, for sessions, jobs and the REST catalog. Its master moves it to the warehouse, or the leader if that master is lost.
A process that finds the event of another process skips it if the newest files have it. `system.audit_log` also reads the events that are still in the log.
Statements without a transaction, such as an export, wait up to 3 s for the write instead.

| Option | Assessment |
| --- | --- |
| Write the file before the acknowledgement | A crash after the commit still loses the row, and an outage of the warehouse blocks `REVOKE` |
| Write it before the commit | Records changes that never happened, and blocks in the same way |
| Keep all rows in the log | Every master holds 90 days of rows in its heap |
| **Pass it through the log** | Costs the row's size in the commit, and one more entry per master every 2 s while definitions change |

Logins, failures and denials change nothing, and can still lose their last 2 s.

**Test.** `ClusterHistoryTest.committedChangesHaveOneAuditRowAfterTheLossOfUnwrittenRows`.
