# A dropped view had events that its copy lacked

**Who found it.** A model-run test of transactions, as a lead from the source code.

**How it showed.** One transaction copied a materialized view or an error table, and dropped the view, the sink or the source. It
committed although a checkpoint had added rows since the copy, so those rows were lost.

**Cause.** `DROP TABLE` compares the table with the version that the transaction read, but the drop of an output did so only for a
sink's target.

**Fix.** `StreamStatements.dropOutput`, which every such drop passes, requires a current copy of the view and of the error table,
and otherwise gives 40001. A busy output must be paused before it is archived.

**Test.** `StreamHistoryTest.refusesDropOfAnOutputWhoseCopyLacksEvents`.
