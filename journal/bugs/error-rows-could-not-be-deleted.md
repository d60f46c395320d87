# No statement could delete a row of an error table

**Who found it.** Independent model-run tests of erasure and of everyday use at 5caccb41.

**How it showed.** An invalid event's whole payload stayed in the error table until its view was dropped. `DELETE` and `TRUNCATE` gave 55006, so `expire_snapshots` had nothing to erase.

**Cause.** One check refused every write to a table that a stream maintains, although most files of an error table are appended like those of a sink's table.

**Fix.** From cluster version 5 on, a deletion may change an error table, with the conflict rules of a sink's table. `TRUNCATE` runs as a `DELETE`, because a file of the view's state must stay
even if all its rows are deleted. A checkpoint now retracts errors from every file that the state does not own, which includes those that a `DELETE` has rewritten.
The snapshots that a `DELETE` retains expire as those of other tables do.

| Option for the row of a failing group | Assessment |
| --- | --- |
| Delete it with a deletion vector | The task replaces the file's vector with its own, and writes the row again when it merges its state |
| Skip it | The row would still match the condition of a successful `DELETE` |
| **Refuse with 55006** | The group's key is in the state anyway, and both leave with the group |

**Test.** `ErrorTableDeletionTest`.
