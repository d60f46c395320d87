# Table maintenance, job scripts and SQL functions

## Problem

100 inserts left 100 files, a table kept its first partitioning, a job was one statement, and queries from other engines needed rewriting.
None of these choices was timed. Each follows from what a conflict or a failover would do.

| Question | Chosen | Rejected |
| --- | --- | --- |
| A write that was planned before `SET (partitioning)` | Each written file names its Iceberg spec, so the write commits | Failing it with 40001: a nightly job would lose hours, and a sink would need a barrier |
| Two transactions that add a spec | The later one gets 40001 if its spec's id changes, because its files have the old id | Renumbering its files |
| Rewriting files | The batch write of column erasure, in steps with their own commits | The sinks' compaction, which is one task and cannot repartition |
| Automatic compaction | 64 files of one size tier and of several writes | Any small files: a wide write's own files would be rewritten for ever, and rarely written tables would see new conflicts |
| Several statements in a job | Each commits with the run's position, under a run id of its own | One transaction: adoption would need every staged change in the log |
| Their syntax | A dollar-quoted string | `BEGIN ATOMIC`, which psql splits at each semicolon outside `CREATE FUNCTION` |
| `pg_cancel_backend` | The master applies it to the query's result | A kernel: a worker knows no sessions, and a retry would repeat the signal |
| `max_by` | An accumulator whose state is the `max` of a row | That `max` as a macro, which [evaluated the key twice](bugs/macros-repeated-and-dropped-arguments.md) |
| SQL functions | Substitution after name resolution, so a body cannot capture a column | Bodies with subqueries, which Calcite must register before that |

## Wrong guesses

- We took the trailer of binary `COPY` for mandatory. ADBC omits it, and PostgreSQL accepts that.
- A text column `typreceive` was not enough for ADBC, which compares it with 0. Only the real client showed either.
