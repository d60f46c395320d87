# A stored CHAR result had a false limit or no padding

**Who found it.** An independent model-run comparison of the SQL fixes with PostgreSQL 15, f0d47fe and 39e6f95.

**How it showed.** In a materialized view of `coalesce(code::char(4), 'unknown') AS u`, `u::char(4)` returned `unknown`, and a copy by
`CREATE TABLE AS` refused the view's rows with 22001. After `CREATE TABLE m AS SELECT max(c) AS c`, the values had no trailing spaces and
`c ~ 'a'` failed with 0A000. All of these were right at f0d47fe.

**Cause.** A table's modifier `bpchar(n)` means both padding and a limit. Views stored it for the padding, and `CREATE TABLE AS` omitted it
because of the limit.

**Fix.** Both store the modifier `padded_length(n)`, which limits nothing. It is a new value of an existing table property. Unlike in
PostgreSQL, a shorter value that is written to such a table later is also padded.

**Test.** `type_modifiers.slt` and `StreamSemanticsTest.paddedViewColumnHasNoLengthLimit`. The expected failure
`SqlFileTest.derivedCharColumnDoesNotPadInsertedValues` shows the remaining difference, whose fix needs stored trailing spaces.
