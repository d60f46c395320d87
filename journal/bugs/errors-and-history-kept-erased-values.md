# Errors and the query history kept erased values

**Who found it.** An independent model-run test of erasure at 5caccb41.

**How it showed.** A query, a job or a view failed with `invalid input syntax for type integer: "zoe@..."`. After the erasure of that row, the value was still in the system tables, `_history`,
the nodes' logs, the replicated log and every later backup. The history also kept the literal of `DELETE ... WHERE email = '...'`.

**Cause.** Messages and statement texts were stored unchanged, partly in places from which nothing can be removed.

**Fix.** A message that can quote a row (classes 21 to 23, 0A000 and 54000) reaches no log. For a run or a stream it is a file in the warehouse, to which the replicated log refers (`StoredErrors`).
`expire_snapshots` logs the time of the erasure under the table's name and directory (`ValueErasure`). Every read applies these entries, and each master rewrites its history files; the leader
does so for lost masters. A statement has the tables of its plan. One without a plan or a table, or of an earlier release, is covered by every erasure. It applies from cluster version 5 on.

| Option | Assessment |
| --- | --- |
| Never store the value | The owner of a nightly job would not learn which row failed it, and the history would have no literal at all |
| Keep the full message in one master's memory | `WAIT FOR JOB` would differ between masters, and after a restart |
| Clear everything at each erasure | The owner of a temporary table could remove the errors of all roles |
| Search the texts for the table's name | Misses views and renamed tables |
| **Files, and a logged erasure per table** | Each erasure makes every master read its history files once, in the background |

Statements are ordered before an erasure by the masters' clocks. Messages of internal errors stay in the nodes' logs, and so do the definitions of jobs and views, which are not rows.

**Test.** `HistoryErasureTest`.
