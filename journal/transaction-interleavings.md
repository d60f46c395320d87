# A model test of interleaved transactions

**Problem.** Conflicts between transactions were fixed one at a time, and each fix left siblings. Serializability alone is no oracle, because
`READ COMMITTED` and the conflict table of `docs/jobs.md` permit more.

**Design.** `TransactionInterleavingTest` runs every ordered pair of 15 patterns (append, rewrite, move, archive, swap, column migration and so on) with seeded
statements, savepoints, isolation levels, schedules and sometimes a third transaction, and each pattern beside a sink. `TransactionModel` binds each statement to
the tables, columns and rows that it saw. After each commit, the tables must equal the model's or those of a serial order. A transaction of appends may fail only if the
model has a conflict; any other may fail after any concurrent commit, so the test does not detect needless conflicts of those. Type changes, grants and
`expire_snapshots` are checked only for leaving the rows unchanged, and a view lives within one transaction. It has no `rollback_to_snapshot` or `add_files`.

**Results.** On 39e6f95, seeds 1 and 2 fail 23 and 21 of the 225 pairs: discards after a row change or, with seed 2, a replacement, exchanged field ids, both orders of a column migration, a drop of
a renamed column, `IF NOT EXISTS ... AS`, and a recursive replacement. With the fixes, seeds 1 to 3 pass, in about 100 s each.

**What failed.** The first model skipped a statement whose discard check already failed when it ran, as if it were invalid. Four seeds so never ran
"read, concurrent replacement, discard". The model now checks at the commit only. Fully shuffled steps also rarely put a whole transaction between two steps of another, so
three of four schedules do that on purpose.
