# The error of a retracted row stayed in the error table

**Who found it.** A model-run review of the project's record at 5caccb41.

**How it showed.** After `DELETE` of a table's failing row, the view's error table still had it. Each rewrite of the row's file added it again, and so did each change of a failing key.

**Cause.** A retraction cancelled only an error of the same task and interval.

**Fix.** A task sums the weights of equal errors, and writes the negative sums to files of their own. While it prepares the commit, the master removes those rows from the new and the existing
files of the error table (`ErrorRetraction`), against the version that it replaces. An error now has as many rows as its row has copies, or one row with their number. It applies from cluster version 5 on.
A model-run test of this fix found that running jobs kept the earlier version, so the finalization now restarts them (`ReplannedStreamTest`).

| Option | Assessment |
| --- | --- |
| A keyed stage for the errors of each stage | Adds tasks to every view, and reaches no stored plan |
| Deletion vectors, written by the tasks | Two tasks can change one file, and the previous checkpoint may not have committed |
| A later compaction | The view and its error table would differ at a checkpoint |
| **A rewrite by the master** | Costs nothing without a retracted error. With one, it reads the row groups that have such errors, once per 131,072 distinct retractions |

**Test.** `TableViewTest.theErrorOfADeletedRowLeavesTheErrorTable`, `errorTablesHaveTheFailuresOfTheCurrentRows` and `PendingRowErrorsTest`.
