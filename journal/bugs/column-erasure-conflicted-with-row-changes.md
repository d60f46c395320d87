# expire_snapshots failed beside row changes after DROP COLUMN

**Who found it.** The project's own record of known limits.

**How it showed.** Beside continuous updates of one row, three of three calls failed with 40001 and erased nothing.

**Cause.** The call ran an `UPDATE` of every row, which conflicts with every other row change and kept no progress.

**Fix.** `ColumnErasure` rewrites only the files that have the column, in transactions of its own, and halves the set after a
conflict. Those commits change no row, but outlast a rollback of the call. They omit the files that the transaction has removed. If it has dropped a column of the table, or has added
files with the column, no separate commit can erase it, and the call still runs the `UPDATE`. A row change beside that is a real conflict, because it writes the column's values to a new file.
The first fix also ran the `UPDATE` after a rename or any other change of the columns. The separate commits now use the table's committed name and columns.
The call reads the footers once more.

**Test.** `TimeTravelTest.erasesADroppedColumnBesideARowChange` and `erasureOfAColumnDoesNotConflictWithItsOwnTransaction`.
`RowChangeTest.erasesADroppedColumnBesideARowChangeUnderRepeatableRead` covers a fixed snapshot.
`TimeTravelTest.erasesADroppedColumnBesideARowChangeAfterItsOwnInsert` and `erasesADroppedColumnBetweenItsOwnRowChanges` cover a transaction that has written the table.
`erasesADroppedColumnBesideARowChangeAfterItsOwnAlteration` and `erasureOfItsOwnDroppedColumnConflictsWithARowChange` cover one that has altered it.
